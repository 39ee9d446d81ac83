# Waves on credit

## Problem

A step was created as fast as entries came, in waves of 8,192 nodes, and the fan-out held its first waves for up to 500 ms so that a node got one update. Generations are ordered, so
a rule change took the whole held step with it. The request for keys was one generation for every node. Choosing each wave read every ready node.

The aims at 500,000 nodes were 3 s of `apply` for a rotation, no entry over 10 ms, and a p99 of 300 ms for a rule change in a transition. **The first two are missed**, and the
third was measured only at 40,000 nodes.

## Credit

| option | result |
|---|---|
| Each replica reports whether its queue is empty | Rejected on paper. The report takes a commit, in which eight more waves are created, and it shows only one of the bottlenecks |
| A fixed rate, from an estimate of each wave's packets | Rejected on paper. A fleet without proxies needs 2.5 times the packets |
| A fixed window of unacknowledged waves | Rejected on paper. One that fills three regions leaves 180 ms unsent in one region |
| The window is what was answered in the last 200 ms | Built. It needs no new report, and follows the slowest of interface, log and nodes |

A site goes in one wave, found by its tags. Sorting by the number of peers cannot tell a site's server from a small central one, and a search along peerings leaves the site
through those. Accept waves start after the last request for keys, because offers arrive in no useful order.

## In the lab

`freight-control-40000.toml` with four rule changes in the rotation and two in the renumber: 2,000 full agents and 38,000 control-only nodes, five controllers in three regions.
Three runs of each build with seeds 1 to 3, on 16 cores of a machine with a load of about 100. The runs did not alternate, and the later build also enrolls through proxies.

| | before | watermarks, credit and slices |
|---|---|---|
| worst p99 of the full agents in the rotation, ms | 345, 120, 122 | 143, 167, 181 |
| the same for the control-only nodes | 325, 245, 314 | 477, 335, 373 |
| worst p99 of the full agents in the renumber, ms | 485, 409, 370 | 279, 224, 222 |
| the same for the control-only nodes | 572, 486, 596 | 514, 397, 401 |
| rotation `enforced`, s | 2.5, 2.2, 2.4 | 3.1, 3.1, 3.2 |
| renumber `enforced`, s | 1.2, 1.1, 1.1 | 1.4, 1.3, 1.3 |
| the rotation's log for each node, B | 97, 91, 103 | 75, 74, 74 |
| its packets for each node | 1.6, 1.5, 1.6 | 2.1, 2.1, 2.1 |
| its `apply` for each node, µs | 18, 15, 18 | 25, 25, 25 |
| its longest entry, ms | 69, 47, 44 | 24, 27, 32 |

So at this size credit helps the renumber, and in the rotation it is no gain: a whole step of 40,000 nodes was already sent in about 200 ms, which is also what credit allows to
wait. It costs 0.8 s and a third more packets. We keep it because the wait no longer grows with the fleet, but no run has shown that at 500,000 nodes. A shorter target than 200 ms
is the next thing to try, and has to stay above the time to answer a wave, which is about 130 ms in three regions.

## In the state machine

`benches/scale` with 500,000 nodes and 16 replicas. Times are the thread's CPU time. One build varied from 6.8 to 11.0 s with the machine's load, so only the
rows of one group can be compared.

| rotation | `apply`, s | longest entry, ms | updates for a scanner; a central server |
|---|---|---|---|
| watermarks, with the earlier waves | 7.4 | 126 | 4.0; 4.1 |
| and waves on credit, minutes later | 5.6 | 95, with the sweep of that time | 6.3; 339 |
| | | | |
| before all of this work, under load | 11.0 | 172 | 3.3; 4.3 |
| now, with acknowledgements as sets | 10.3 | 32 | 6.3; 339 |
| and with prefetching, two runs | 8.8, 9.9 | 27, 67 | the same |
| | | | |
| a wave lists its deliveries (kept) | 10.3, and 0.18 outside `apply` | 28 | the same |
| a wave is a descriptor and a bitmap of owners | 9.6, and 0.58 outside `apply` | 76 | the same |

The earlier benchmark let each node answer once for a step. With answers after 100 ms, the earlier design took 11.5 s in the first group's conditions (`key-watermarks.md`).
On the benchmark's clock, which has no limit on sending, the rotation is enforced after 2.8 s and the renumber after 1.3 to 2.3 s.

We expected the deliveries to dominate, and they do not. A descriptor moves the counting sort out of `apply`, which gains about what the noise is. It also keeps a
clone of the peerings for each wave, and expands to the same lists for a snapshot or a straggler. So a wave lists its deliveries, four bytes each, and a straggler's replay needs no
history of peerings. Only the steps that are one generation for the whole fleet stay descriptors. The other design is `MIN_DELIVERIES_PER_NODE = 0` in `generations/step.rs`.

The profile is flat, and is cache misses. Keeping a site together made a wave's owners scattered in every table. The key index takes 1.5 s, and the backlog entries of 3.4 million
updates about as much. Loading those lines in short loops first ("Prefetch the records and keys of a wave, and put adoptions on credit") gained no more than the noise, and was removed.

## Entries that are still long

| entry at 500,000 nodes, under load | ms | why |
|---|---|---|
| the start of a renumber | 160-260 | One generation (R10). It builds the plan and the address table, and writes every record |
| its retirement | 100-210 | One generation. Waves need a pool that releases addresses in parts |
| a deadline that cuts off 25,000 nodes | 220-280 | One entry lists and cuts off all of them |
| the revocation of a hub with 34,000 peers | 37-46 | One generation |
| a wave, with the batch of reports in its entry | up to 30 | |

An accept step that names only the two ranges, and lets each node shift the addresses in its own view, would make that step as small on the wire as a rule change. It was not built.

## Model check

Its meshes have two or three nodes, so no step had ever been cut. `with_single_node_waves` limits a wave to one owner, in `keys-waves`, `addresses-waves` and four of the full
configurations. Those waves are too small to take credit, which only delays a wave, and has tests of its own in `tests/it/waves.rs`.

## What a trace of the waves showed

We expected the constants to be wrong. A build that logged each wave ran a rotation of 40,000 nodes, 38,000 of them control-only, in three regions with 50,000 packets a second. It took 2.9 s.
The window grew from 14,000 to 70,000 within 0.45 s, so `TARGET_DELAY` and `MIN_WINDOW_PER_REPLICA` were not the limit, and stay.

| finding | change |
|---|---|
| The requests for keys took 1.3 s. A replica committed 1,024 offers at a time, and the one with a third of the nodes needed 95 ms for a commit. At 165,000 sessions that is 15 s | A batch has up to four parts in flight. They share its sequence number and no node, so the state machine did not change |
| The pacer counted each request as a packet, which allows 20,000 a second | It counts a quarter |
| Most waves were answered in 200 ms, and twenty in a row in 400-730 ms. Little's law bounds the mean, so prompt replicas gave credit for a slow one's queue | The window stays at its minimum while over 4,096 updates are older than 200 ms |
| The leader sends each offer to every follower, and the minimum window grew with their number: 16 MB, or 230 ms of its interface, with 16 controllers (by arithmetic) | A request weighs as much as there are followers |

Rejected on paper: a lane for offers like that of acknowledgements, because a late copy could give a node the keys of an earlier instance; a chain of batches that `apply` checks, which needs a new
refusal and its retry; and a window for each replica, which takes an intersection for each replica, wave and entry.

## A rotation that saturated `apply`

On 71 real machines, a rotation of 500,000 full agents did not finish. Sixteen replicas committed 800 to 1,100 entries a second, the slower ones fell 3,000 entries behind and sent their nodes away.
Credit did not slow it: a wave that nobody answers expires after 1 s, so 65,000 updates a second went on whatever the lag was.

| change | reason |
|---|---|
| One unanswered wave while a replica's last report is older than 600 ms | A replica reports again only once it has applied its last batch, so the log already shows its lag. One wave and not none, or a cluster with slow disks would never finish. A failed replica slows a transition for up to `replica_timeout` |
| Batches are 3 ms further apart for each controller beyond five, and at least half the median apply delay | Each entry has a fixed cost on every replica. Sixteen propose at most 370 batches of acknowledgements a second instead of 1,600, and `enforced` can be 33 ms later |
| A snapshot is followed by a pause of at least four times its duration | They ran a third to a half of the time. A restart under full load can now replay five times that duration instead of two |
