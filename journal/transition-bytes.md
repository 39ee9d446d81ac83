# What a rule change carries in a rotation

## Problem

With proxies, a rule change in three regions took 125 ms, and 300 to 500 ms during a rotation. A log of one controller's fan-out showed why.
Generations are applied in order, so the change takes along every step that still waits. That was 8,000 packets in 410 ms for the accept step, and
5,000 for the switch, against 2,100 packets for the change alone. Each step sent both keys for each of 660,000 peering ends.

All runs are a shortened `freight.toml` with four rule changes in the rotation, on 56 virtual machines in three regions, once each.

## The pacer is not the limit

| window; least rate; cost of a packet | other switches | median change | the four in the rotation, ms | drops on five controllers |
|---|---|---|---|---|
| 600; 20,000; 2.5 (kept) | | 129 ms | 200, 461, 340, 138 | 413 |
| 1,500; 35,000; 2.5 | keys after a random delay of up to 1 s | 126 ms | 139, 401, 259, 133 | 1,013 |
| 900; 45,000; 1.2 | delayed TCP ACKs; a request for keys counts as 2 more packets | 125 ms | 155, 354, 404, 134 | 16,451 |
| 1,800; 45,000; 1.2 | delayed TCP ACKs; the random delay; batches every 30 ms | 205 ms | 208, 999, 575, 299 | 16,241 |

We expected a wider window to gain 30 ms. It gains nothing, and then loses packets: the interface sets the time. A change is committed about 40 ms
after its request, a follower learns that 15 ms later, 2,100 packets take 35 to 60 ms, and the farthest node is 30 ms away.

## Options

| option | result |
|---|---|
| Let a rule change overtake steps | Rejected: P1 orders generations |
| Admit waves to the log only as fast as they are sent | Not built. It changes what a log replays to, and sends a node several updates for each step |
| Send only what the node lacks: the new key, then nothing twice | Built. 37, 5 and 5 bytes in place of 70, 70 and 37 |

The short form exists only between a session and its node. The state keeps whole keys, so a replay, a 0.2.0 agent and a node that refuses a step
all get those. A peering from after the switch never had the old key, so a retirement has to be valid for a single key too.

| alternating on the same machines | the four in the rotation, ms | rotation `enforced` | packets for each node |
|---|---|---|---|
| short steps | 217, 255, 368, 151 | 2.2 s | 12 |
| whole keys | 185, 399, 363, 147 | 2.6 s | 14 |
| short steps | 274, 307, 357, 131 | 2.3 s | 12 |

The short runs also count a request for keys as a whole packet, which was not measured apart. Counting it as three failed the simulation's limit of
packets for direct nodes. The third change now waits for `apply` and not for the interface: it was saved after 144 and 250 ms.

## What remains

The change that is submitted with the rotation takes the request for keys to every node at once, and 38,000 offers then compete with its own delivery.
In the release's final runs it took 452, 509 and 806 ms, against 227 to 485 ms before this work, on other machines. Acknowledgements now also come later
(`order-of-work.md`), and we did not separate the two. The random delay above took this change from 200 to 139 ms. It was not kept, because the
acknowledgement waits for the keys, and so would `enforced`. Delaying only the keys is the next thing to try.

The change just after a renumber's start waits 140 to 240 ms until it is saved, and then carries the accept step.

## Shorter elections

`freight-leader-faults.toml`, once each. The leader is paused, partitioned, and partitioned in either direction:

| | saved, s | p99, s | moves |
|---|---|---|---|
| `election_timeout` of 900 ms (kept), two runs on other machines | 1.3, 1.4, 1.6, 1.3; 1.2, 2.1, 1.4, 1.3 | 1.7, 1.7, 1.6, 1.6; 1.7, 3.4, 1.7, 1.6 | 40,488; 53,998 |
| the same lease, and a campaign 190 ms sooner at best | 1.1, 1.2, 1.4, 1.3 | 1.2, 1.6, 1.4, 1.7 | 42,061 |
| 600 ms | 1.1, 1.1, 1.1, 0.9 | 1.3, 1.4, 1.3, 1.5 | 63,170 |

Even 600 ms misses 1.3 s, because the old leader's nodes move for 0.2 to 0.6 s after the save. It would also detach a controller after 400 ms,
which two lost packets can cause. The one save after 2.1 s was not traced.
