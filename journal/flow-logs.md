# Flow records for an auditor

## Problem

A model that tried release 0.4.0 as an operator found no answer to "who talked to whom, and what was denied?". Sixty denied
connections left 20 log lines on the client and nothing elsewhere. Records have to reach the user's log system without
a cost to rule changes, and without unbounded memory under a scan.

## Options

Only the chosen options were built, so the others have no measurements.

| question | options | reason |
|---|---|---|
| Path | through the controllers; **from the agent to the log system** | At 500,000 nodes, one record a minute from each is 8,300 a second on the connections that carry acknowledgements |
| Selection | a replicated setting; **the agent's options, matched against the node's current tags** | A setting needs a state version, a message, a capability and storage for an offline start. Tags already reach every node and device. The price is one restart of each agent, and no central switch for the destination |
| Transport | lines on TCP; syslog; **HTTP POST and a file**; OTLP | A write to a socket confirms nothing, so a broken connection would lose records uncounted. OTLP and TLS are not built |
| Unit | a record for each new flow; **a count for each packet** | A connection that stays open for a month would otherwise appear once |
| Table | a hash table; **a B-tree** | Growing a hub's table would pause the turn that also acknowledges. A range query also gives a peer's number of services |
| Key | the generation; **the filter's rule version** | A hub passes many generations a minute in a rotation, and none changes a verdict |
| Full spool | drop the oldest; **drop the newest** | A scan cannot displace earlier records, and the writer never races with the sender for a file |

The filter already knows each packet's initiator and service, and stores them in the packet's context on the stack. The rule is
looked up once for each record.

Each process keeps a locked file that already holds the line reporting its crash. The next process renames an unlocked one into
the spool. A first design had one shared counter file, which both processes of a reload would have written.

## Cost

`cargo bench -p ceview-tunnel --bench hub -- 50 [--flow-log]`, packets of 100 bytes, 14 alternating runs on a busy machine,
in ns as minimum / median / maximum. Each node's table has one record, so a hub's deeper tree is not measured.

| build | send | receive |
|---|---|---|
| before | 459 / 593 / 658 | 497 / 590 / 648 |
| off | 467 / 565 / 682 | 509 / 581 / 695 |
| on | 457 / 640 / 700 | 509 / 663 / 704 |

Off is within the noise. On costs between nothing (minimum) and 80 ns (median). Three earlier runs of each had the same spread, and
two of them favored the old build by 160 ns.

The agent-only binary grew from 9,587,488 to 9,717,952 bytes, with no new dependency.
