# Showing which connections a change would end

## Problem

A dry run listed the pairs that could talk. At 200 changes a day an operator needs the ones that do, within a second,
without a cost to rule changes or to metered links.

## Options

| option | cost when nobody asks | freshness | result |
|---|---|---|---|
| Nodes push periodic reports to their controller | 40,000 reports for each interval, and a table that a controller loses when it restarts | one interval old, so it misses new connections | Not built |
| Stage the policy on the nodes, as Calico does | none | sees only traffic after the staging | Not built |
| Nodes keep a record, and a dry run asks for it | none | current | Chosen |

The price is that a pair of offline nodes cannot be asked. The output names them, and the nodes whose [stored record](#across-restarts) is too short.

A flow's entry has the time of its last packet. It is folded into a list for its peer when it leaves the table, so the
packet path has one more store and no lookup. That list keeps 256 services; a port scan shortens the period that the
node reports as complete, and takes no more memory.

## Across restarts

The first version kept the record in memory, because the other end also has it. But scanners swap batteries and servers reboot. One pair of
which both ends had restarted that day made `--max-ended` refuse any limit.

| option | objection |
|---|---|
| Count such a pair as one connection | A pair can have any number, so the limit would be a guess |
| Add the uses to the flow file | That file is never synced, and counts for one boot only |
| Add them to the node's database | Its commits gate acknowledgements and keys |
| A file of its own, which is replaced and synced | Chosen |

The agent answers its own query every 2 s, plus 1 ms for each use, so a hub scans in the same bounded calls as for a dry run. It writes only if
a service is new or its last use has moved by 15 minutes, which is 96 writes a day for one busy service. After a crash each use therefore counts as
15 minutes later than stored. A failed write deletes the file, which would otherwise claim to be complete.

The controller took the end with the shorter record for the one that had restarted, and so knew which connections were closed. A report now has
the uptime for that.

## Whom to ask

Asking both ends of a removed `* -> tag:central` would be a fan-out to 40,000 nodes, like the change itself, and would
reach every metered gateway. Either end knows a flow, so there are up to three rounds:

1. The smaller side of each removed rule, here 200 servers.
2. The other side, where a node of the first did not answer or has a short record.
3. Metered nodes that have a peer which nobody heard from, or that a rule relates to another metered node. The query
   lists the peers that have reported already.

Known offline nodes cost no wait. A silent one costs its round 600 ms.

`--max-ended` refuses when neither end of an affected live pair answered. Letting the change through would turn a
frozen controller into a pass. Release 0.2.0 ignored pairs with an offline end, because one site is usually cut off. That
was wrong: a site that is cut off keeps its connections, and loses them when it returns. Any peered pair with two leases now
counts. Counting each such pair as one connection against the limit was rejected, since a pair can have any number.

## Three more wrong answers

- The impact was computed against the newest saved policy. Connections exist under the one in force, so with a removal queued
  it said "None" for a change that released the queue and reset them. The price of comparing with the policy in force is that
  every change behind a queued removal reports that removal's connections too.
- A connection that a rule change had reset counted as open again after a rollback, for the 10 minutes for which the filter keeps a
  revoked entry.
- A rule with no reported use was "unused", also when no node had answered. The reports cover a rule for the minimum, over
  its pairs, of the longer record of the two ends. That equals the larger of the two sides' minimums, so it takes one pass over each
  selector's nodes and none over pairs. An unanswered query is a record of length zero.

The web page kept these answers for 5 minutes under "Live". Refreshing them with the page would query metered nodes every 2 s
for as long as a tab is open. They are labelled as snapshots, and taken again on each visit and on request.

## Measurements

`freight.toml` and `freight-impact.toml` ran alternately on an idle 32-core machine, with 40,000 nodes and new seeds.
In all 84 dry runs, the number of pairs for each service and every example matched the scenario's flows.

| | without dry runs | with one before each change |
|---|---|---|
| dry run on the settled mesh | | 36-87 ms |
| dry run in a rotation or renumber | | 44-293 ms |
| p99 of the median change to every node | 127, 110, 98 ms | 112, 104, 109 ms |

A metered agent sent no byte beyond its heartbeat during 100 dry runs and usage queries. With its server stopped, each dry
run cost it 106 bytes in two segments.

An earlier set of runs named no flow at all: a merge had dropped the node's handler for the query. The dry run then lists
every node as unheard, which is true, and the operator tests fail on it.

## A hub with many flows

A query copied and sorted every flow in one call: 27 ms for 500,000 flows, and 32 dry runs added up. A call now stops at the first
peer after 4,096 flows, and one pass serves every query that was waiting when it began, so 32 queries cost two passes. A count for each
service in the filter would make a query free, but would cost each packet a second update, and a flow closes by its timeout alone.
