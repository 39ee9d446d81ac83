# Rule changes as operations on sets

## Problem

Every replica did something for every node of a rule change, while it held the state's lock: a backlog entry, a notice, and a write to the node's
record at its acknowledgement. The log had one report for each node. With one batch in flight for each replica, the last acknowledgement first waited
for the previous batch, and in a rotation for every key offer before it (`control-plane-baseline.md`).

Times are the thread's CPU time in `benches/scale` at 500,000 nodes, of which 25,000 are offline. The machine had a load of 30 to 160, and one build varied
by a factor of two. Counts are exact.

## Each step's own gain

| step | measure | before | after |
|---|---|---|---|
| wide generations, classes as bitmaps, notices outside `apply` | the entry of a rule change for every node | 22-35 ms | 5-11 ms, and 0.7 ms on another thread |
| the column of acknowledgements, with short leaves | the longest entry of acks while a reader holds a clone | not measured | 5-21 ms, once 191 |
| | a clone of the state | 0.7 ms | 0.2 ms |
| sets in the log | log for a rule change, in ten scattered batches of each replica | 7.5 B a node | 0.79 B |
| | the same in one batch, and in the lab at 4,000 nodes | 7 and 7.7 B | 0.06 and 0.3-0.4 B |
| | log for an enrollment | 199 B | 155 B |
| acknowledgements in entries of their own | until `enforced`, 4,000 nodes in three regions, median of 8 changes in each run | 183, 191, 187 ms | 189, 142, 138 ms |

We did not trace the entry of 191 ms. Other such outliers were the allocator returning memory to the kernel.

The last row alternates one binary with and without the new batches. In the first new run the nodes' p99 was 74-113 ms, and its best changes took 146 and 150 ms.
From the farthest region, an acknowledgement needs about 60 ms to reach the leader, commit and be applied by the controller that answers.

## Two forms of a generation

The first plan had no backlog at all: a node's replay tests every pending generation. First contact makes thousands of small generations, and an offline node keeps
them pending, so each acknowledgement would test them all. The waves of a rotation are hundreds more. So a generation is **wide**, and in no backlog, only if its classes
hold 1/32 of the fleet or its audience a quarter. A set of acks visits only the wide generations after its nodes' stored one, and a straggler in the set adds only itself
to the old ones.

A replay stays exact because nothing is derived from the current state: a wide generation keeps each class's delta and the bitmap of its nodes as they were.
Deriving a class from the current tags would be smaller, and wrong after a retag.

State version 5 keeps the old form, which makes it a reference. `tests/it/large_fleet.rs` runs one history of 20,000 nodes at both versions and compares every node's replay.
The model check has the configuration `rules-straggler`, and finds a counterexample when a replay omits the wide generations (`WideReplay`), and when an early
acknowledgement counts as stored (`StoredGeneration`). `keys-overtaken` lets an acknowledgement overtake a key offer.

## The encoding of a set

A replica has about 1/16 of the IDs, and a batch a tenth of those.

| encoding | bits a node at a density of 1/16; 1/160 | verdict |
|---|---|---|
| a plain bitmap of the fleet | 16; 160 | by arithmetic |
| a roaring bitmap | 16; 16 | by arithmetic |
| exponential Golomb codes of the gaps, with run lengths | under 5.8; under 9.2, against an entropy of 5.4; 8.8 | chosen |
| ranks among the replica's nodes at that generation | about 0; 4.7 | not built |

So the aim of 1-2 bits is met only where IDs come in runs or a batch has most of a replica's nodes. No coding of plain IDs can do better for scattered ones. Ranks need the
state to keep each replica's nodes for each generation, about 1 MB, and a way to resend an acknowledgement whose basis has been dropped. That would save about 250 KB a change.

All equal reports of a batch share a set, so `Offline`, `OnlineSince`, `Status` and `Path` need no code of their own. They are still applied node by node, in bounded batches.
**Lease requests do not merge,** because each has the node's random request ID, 16 bytes in all against 14 before. A shared ticket would have to guarantee that no grant for an earlier request
matches a later one, also across two sessions of one node (R17). Renewals are spread over an hour, so their sets would have one node each anyway.

## Order

Acknowledgements commute with each other, so their entries need no sequence number. They do not commute with everything: a `Lock` must be applied before the new process's
acknowledgement, or the suspected instance would be recorded as current (R33), and a lease request must follow the acknowledgement of the backlog (R17). An acknowledgement
therefore joins the ordered batch while its node has such a report uncommitted, and an ordered batch repeats the uncommitted acknowledgements of its nodes. Key offers,
confirmations and requests for peerings wait in a second queue, which the reports of other nodes overtake.

Two designs lost on the lab's count of entries. Commit 390c7965 sent every acknowledgement in its own lane, each 5 ms: an enrollment took 650 entries against a limit of 565.
Commit 76857fe5 did so each 10 ms and only beside an ordered batch: on a loaded machine first contact took 106 against 88. The lane is now used only while a change is not `enforced`.

Several ordered batches in flight were not built. One batch takes 2,048 requests for peerings, or 1,024 key offers, for each commit of each replica.

## A wrong guess

We expected a set of acks to take 5 ns a node in the column. It took 170 ns, and 110-120 ms for a whole change, against 62 ms for the old reports in ID order: a batch is scattered, so each node
is a cache miss, and decoding between the misses kept them from overlapping. Reading all rows first took it to 53-91 ms, with no entry over 1.2 ms. So acks cost `apply` about as much in total as before.

## Answers of the API at 500,000 nodes

A controller answered from the benchmark's state, once each, on 16 reserved cores. The first state has 25,000 offline nodes and an open rotation. In the second, no node has acknowledged a
renumber and a rule change, so a million directed pairs are open. No node answered the dry run's survey, as after a restart of the fleet.

| command, ms | offline nodes | nothing acknowledged | the same before, on shared cores |
|---|---|---|---|
| `overview`; `/metrics` | 178; 111 | 203; 168 | 141; not measured |
| a page of 100 nodes; of 200,000 | 158; 545 | 117; 599 | |
| `node list` of all, in three pages; `inventory export` | **3,726; 2,926** | **4,415; 3,470** | 5,490; 5,541 |
| `change show` of the rotation; the renumber; the rule change | 311; none; 27 | 1,064; **2,007; 5,881** | 1,143; 2,106; 4,866 |
| dry run of a rule change | 792 | 1,972 | 27,674 |
| dry run of a rotation; a renumber; a revocation | 529; 923; 213 | 1,112; none; 1,141 | |

The dry run evaluated the rules for each of 11 million directed peerings, and now does so for each pair of classes. Sorting the awaited nodes by cached keys gained nothing that these runs show. A
whole list spends about half of its time in the client. `change show` builds every open flow, and the dry run of a rollback for its remedies, although it prints 20.

The controller had 963 MB resident with the first state and no sessions, of which the columns of this design take about 40 MB. A replica's 31,000 sessions add about 160 MB.
