# The order of a host's work

## Problem

On one idle 32-core machine, the p99 of `freight.toml`'s median rule change for every node was 172-192 ms, against 79-85 ms in
0.2.0. The longest gap was 446-664 ms against 264-367. The targets are 85 ms, 150 ms, and 130 ms until `enforced`.

## Method

Runs differ by more than most variants do, so an instrumented build changed its switches between the changes of one run. Each process
also counted its steps in buckets of 4 ms. Unless a table says otherwise, a figure is the median of 6 to 12 changes in one run, in ms.
The changes of one variant ranged over 18 to 135 ms, so a difference under about 15 ms shows nothing. The machine's host was busy during some runs.

## Acks competed with updates

A controller had sent 98% of its updates 50 ms after the request, and the hosts needed until 130-210 ms to apply them. Since
`early-acknowledgements.md` a node sent its ack and started its write in the turn that applied the update. Those turns took a host
320-410 ms in all, and 110-165 ms without the acks. In 0.2.0 the group commit had happened to hold the acks back.

| the ack and the write | p99, proxies | `enforced` | p99, direct | `enforced` |
|---|---|---|---|---|
| 0.2.0 | | | 76 | 231 |
| in the update's turn | 135 | 286 | 148 | 255 |
| in the node's next turn of any class | 100 | 344 | | |
| in a turn of `Acks` (chosen) | 85 | 290 | 79 | 256 |
| the same, held until 120 ms after the request, or 100 ms if direct | 87 | 324 | 83 | 264 |

On an idle host that turn follows at once. A due heartbeat does not wait for it, because a prompt allows only 80 ms for the answer.

These were tried on top of the chosen row, which measured 85, 101 and 95 ms in their three runs:

| variant | p99 | against | remark |
|---|---|---|---|
| updates go first for 100 ms | 105 | 85 | |
| the runners yield after 2 ms; after 0.2 ms | 101; 93 | 85; 95 | |
| no `has_partial_message` and no `collect_thread_heap` | 94 | 85 | |
| no commit for 250 ms; for 150 ms | 154; 90 | 85; 95 | the first was not explained |
| acks before packets | 104 | 101 | `enforced` 282 against 322, but gaps of 152-331 against 111-197 |
| updates have a share of 50%, with acks before packets | 97 | 101 | |
| 6 workers for each host and not 4 | 124 | 101 | a run of its own |

A probe had not become more expensive: the hosts used 15.8 cores for them, and 15.3 in 0.2.0. LTO was not tried again.

## A hub stayed in its bulk path

In five of nine runs the longest gap was over 500 ms, about 4 to 5 s after the renumber, on a flow of one of the central servers. That is when 2,000 gateways
return. One read of 16 KiB moves a hub's reads to jobs, and they stayed there for as long as the socket had a backlog. A job reads 16
datagrams, and then it and the node each wait in the host's queue. On a busy host that is far less than arrives. Of 6,987 such reads, 4 were of 16 KiB or more.

A full read of small datagrams now returns the socket to the node's own turns. Three alternating pairs of runs, the first two on a busy host:

| | reads in jobs | longest gap |
|---|---|---|
| before | 3,923; 1,946; 1,118 | 2,074, with 894 violations of P3; 809; 355 |
| after | 5; 8; 12 | 365; 257; 297 |

A hub with large datagrams on an overloaded host still reads once for each pass. A batch that is 2 s old when it returns is discarded.

## Packets starved in transitions

The other long gaps came when a rule change met a transition. Packets need 14 to 19 of the 32 workers then, and got 11 or 12 at times:
their guarantee was 10%, the others' add up to 66%, and the proxies' copying runs in tokio tasks outside all shares. We had suspected the hubs' turns. The longest
took 55 ms, about half of it waiting for a core.

Each row has four renumbers with two rule changes each. The last column is from a separate run on the same machine.

| run | guarantee of packets; of updates | longest gap | gaps over 150 ms | p99 of a lone rule change |
|---|---|---|---|---|
| 1 | 10%; 35% | 247-329 | 462-1,882 | 95 |
| 1 | 45%; 20% | 256-336 | 258-1,047 | 98 |
| 1 | 70%; 20% | 164-248 | 6-218 | 122 |
| 2 | 10%; 35% | 289-370 | 1,793-2,385 | 119 |
| 2 | 35% and 300 ms saved, once they have waited 30 ms; 25% | 175-310 | 22-511 | 131 |
| 2 | the same from 45 ms (chosen) | 252-286 | 318-1,283 | 109 |
| 2 | the same from 60 ms | 230-421 | 374-1,707 | 107 |
| 2 | 45% and 300 ms saved, but after the 12% of updates | 203-326 | 372-1,976 | 104 |

70% would also starve renewals under a lasting overload. Saved time ends, after about 0.5 s at most. The price is paid by a rule change during a
renumber: the first had a p99 of 168-623 ms, against 221-290 ms. Putting hubs and send queues at the front of the queue did not help (355 and 854 ms, one run).

## Ed25519

A rotation added about 830 µs of CPU for each node in its first 2.5 s. ring's Ed25519 took 163 µs of that on the node, for three expansions of a seed and two
signatures, and 74 µs on the controller. AWS-LC, which the tunnels already use, takes 56 and 51 µs. These are profiles of one run each. The gain in
time was not measured apart.

## Result

The whole of `freight.toml`, alternating on a quiet host. The second build also has unrelated changes to the controllers and proxies.

| | commit 4cf726d | with all of this | target |
|---|---|---|---|
| median change: p50 | 85, 88, 87 | 57, 58, 54 | |
| median change: p99 | 179, 186, 178 | 90, 88, 84 | 85 |
| median change: `enforced` | 207, 212, 204 | 259, 274, 251 | 130 |
| worst p99 in a transition | 612, 409, 447 | 386, 335, 309 | |
| longest gap | 470, 926, 490 | 328, 224, 285 | 150 |
| rotation `enforced` | 3,105, 3,605, 2,859 | 2,390, 2,881, 2,362 | |

`enforced` is 50 ms later than before. An ack in its update's turn did not wait for packets.

## The limit

A rule change adds 63 µs of CPU for each node:

| where | µs |
|---|---|
| the host's workers: the update, the ack and the proxy's two copies; 19 of it in TCP sends | 31 |
| the controller's sessions and uplinks | 17 |
| `apply`, Raft and its log | 8 |
| the node's disk | 4 |
| not attributed | 3 |

That is 2.4 s for 38,000 nodes. Probes and heartbeats use 17.5 cores, and the first update leaves after 12 ms. So on the other 14.5 cores `enforced` cannot
come before about 180 ms, unless packets wait. While the updates spread, 1 to 4 cores are idle, and no function in the hosts' profile
has over 1.1 µs for each node. A lone rule change already causes gaps of 110-175 ms, because an echo passes three queues in which packets wait up to 45 ms.
In a rotation 2 to 4 cores are idle, so a shorter gap means a slower rule change.
