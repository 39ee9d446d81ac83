# The state machine at 400,000 nodes

## Problem

R23 allows an entry 20 ms at 40,000 nodes and 100 ms at 400,000. `benches/scale` had few peerings, no offline node and no address
literal. With the shape of `freight.toml` (4.4 million peerings and 22,000 rules at 400,000 nodes) it showed entries of up to 0.9 s,
and a new one: the search for open flows, 500 ms after a rule change that the fleet had not acknowledged.

All times are the thread's CPU time on a shared machine with a load of 60 to 170, as the range of three runs. They are indicative:
one build varied by a factor of two.

## A wrong guess about enrollment

We suspected that each first view lists the central servers, and that each enrollment sends those a delta. Neither happens: a large
group is peered on demand, and the lab applies its policy after the enrollment. These are payload bytes for each node, with 24 replicas:

| step | central server | site server | scanner | gateway | log |
|---|---|---|---|---|---|
| enrollment, in 6 messages | 901 | 904 | 911 | 907 | 187 |
| first policy | 2,634 | 2,146 | 2,108 | 1,852 | 6 |
| peering, ahead of use and on demand | 60,619 | 22,134 | 1,505 | 245 | 21 |
| rule change for every node | 88 | 88 | 88 | 88 | 7 |
| rotation, with whole keys in each step | 92,327 | 37,088 | 2,828 | 514 | 165 |
| renumber, until the switch | 15,444 | 6,071 | 626 | 216 | 25 |

A quarter of the gateways are offline in the last two rows. Applying a whole enrollment takes 2.5-3.9 s, and is linear in the fleet. The
leader sends the last column to 23 followers, which is 1.7 GB for the enrollment against 15 MB that each replica sends to its nodes. That,
and the packets of 24 replicas' batches, are the remaining suspects; this benchmark cannot confirm them.

## Choice: the same results, faster

Cutting work into more entries changes what a stored log replays to, and needs a state version. Every change here keeps the state
byte for byte. The benchmark prints a digest of it at four points, and they were equal for the first eight changes below at 100,000
nodes, and before and after them at 40,000 and 400,000.

At 100,000 nodes, each row adding to those above it:

| change | longest entry of | before, ms | after |
|---|---|---|---|
| `triomphe::Arc`, whose `make_mut` has no locked instruction, and inline backlogs | a rule change for every node | 5-8 | 4-5 |
| a large step keeps a clone of the peerings, and lists no deliveries | a renumber's retirement | 97-190 | 46 |
| | its start | 224-252 | 118-239 |
| classes from the tag index, and a merge in place of a search for each pair | the first policy | 37-60 | 18-25 |
| | a pass over the peerings | 116-132 | 47-52 |
| open flows are searched from the smaller side of each removed rule | the search with no acknowledgement | 305-373 | 152-186 |
| | the acknowledgements of a rule change | 4-8 | 2-4 |
| addresses are planned, assigned and released in bulk | a renumber's start | 96-106 | 44-56 |
| a small wave lists its deliveries again | a renumber's switch | 43-54 | 38-53 |
| a sweep computes each silence once | an idle sweep | 21-26 | 8-12 |
| fewer passes over the node table | a rotation's start | 16-28 | 10-15 |
| | its waves | 71-119 | 57-58 |
| | the search with no acknowledgement | 138-304 | 73-81 |

Two later changes were measured at 400,000 nodes. A batch is now bounded by its cost, which took an entry of requests for peerings from
79-94 to 10-14 ms. An index of the rules took a view from 333-445 to 27-41 µs; 256 admissions hold the lock that `apply` needs.
The survey of each second now clones the state without the key index, which the next enrollment had to copy. That was not timed.

## What failed

- Deriving the deliveries of every wave of 8,192 nodes made one entry take 315 ms at 400,000 nodes. The tables of many waves were
  compacted at once, and each read every hub's peerings again. Only a step with four deliveries for each node of the mesh is derived now.
  At 100,000 nodes that is within the noise.
- Testing lazily which peers of the hubs lag took 158 ms, in random order. One pass in ID order is cheaper.
- Collecting a hub's confirmers with `RoaringBitmap::from_iter` took 61 ms of a wave, and was slower than sorting them first.

## Result

| longest entry, ms | 40,000: before | after | 400,000: before | after |
|---|---|---|---|---|
| enrollment | 4-5 | 4-5 | 31-46 | 29-31 |
| a rule change for every node | 2-4 | 2-3 | 20-33 | 15-22 |
| an idle sweep | 6-10 | 3 | 59-88 | 29-30 |
| the first policy | 25-33 | 7-10 | 183-269 | 64-90 |
| a rotation's start | 8-11 | 4-6 | 84-100 | 44-64 |
| its waves and reports | 34-57 | **40-45** | 252-285 | **99-151** |
| a renumber's start | 64-94 | **21-22** | 648-902 | **142-178** |
| its switch | 18-28 | 19 | 275-510 | **91-103** |
| its retirement | 51-61 | 18-19 | 318-671 | **108-236** |
| a pass over the peerings that finds nothing | 46-74 | 18-20 | 481-866 | **137-166** |
| the first pass, and its edits | 49-53 | **31-42** | 574-674 | **171-218** |
| the acknowledgements that free those edits | 25-29 | **20-26** | 86-120 | 73-97 |
| the search for open flows, if no central server has acknowledged | 73-116 | **36-39** | 617-829 | **284-306** |
| a retag of every node | 124-204 | **130-163** | 1,360-1,870 | **1,090-1,270** |

The bold figures miss R23 on this machine. Their profiles are flat, except that of a pass, which reads the 142 MB of peerings one and a
half times. The retag is an unusually large edit, and was left. A clone takes under 1 ms at 400,000 nodes. A snapshot has 218-288 MB
there, and takes 0.8-1.8 s to encode on another thread, as before.

Every entry continues an unfinished step with one wave, and each replica has one entry in flight. A rule change can therefore wait for
as many waves as there are replicas: 24 at 400,000 nodes, where a step has 49. Letting only the leader's batches continue a step would
bound that to one wave, for a commit round trip between waves. It needs a new field in the log, and was not built.
