# Passes over the peerings in slices

## Problem

A pass classified every node and read every peering in one entry: 150 to 340 ms at 500,000 nodes. It then stored up to a million edits, and made 12,000 every 100 ms whether
or not the nodes kept up. Each `AddPeer` was hashed and stored once for each recipient, so a snapshot had a whole record for each unacknowledged end.

## Options

| option | result |
|---|---|
| The leader plans on a clone, and proposes the edits | Not built. The controller, the simulation and the model check would each need a planner, and a change can outdate a plan on its way |
| Slices that classify both ends of each peering | Built, and replaced in "Classify each node once in a pass, not once in each slice". A pass took 6.5 s of `apply` and 26 s, because hubs are peers in every slice |
| A first stage stores a digest of each node's class, and later slices classify one node for each digest | Kept. A pass takes 0.7 to 1.0 s of `apply` and 4 s |
| Check only the nodes that a change concerns | Not built. A peering can be made under a rule that is added and removed between two passes |

So bounded entries cost four to five times the work of one long entry, which took 0.18 s. A pass that follows only enrollments or revocations skips those stages, and
reads just the groups that are peered ahead of use.

A slice reads the current rules and makes its edits at once. No change restarts a pass, which would starve it under a steady stream of rule edits. A stale digest can hide an
unrelated peering until the next pass, but cannot drop a related one, because each drop is checked against the two records.

A slice takes credit like a wave (`wave-credit.md`), so peerings are made as fast as they are acknowledged, and backlogs stay short.

Hashing and storing a new peer once for each generation, with acknowledgements in the benchmark, took the 4.6 million peerings that are made ahead of use from 7.2 to 4.5-4.7 s of
`apply`, and the longest entry from 203 to 27 ms, in runs side by side under load. A peering on demand still takes about 3 µs, most of it to resolve the name and the rules. With all 900,000
of those unacknowledged, a snapshot has 388 MB in place of 282. We did not measure that before the change.

## Other long entries

| cause | before | after |
|---|---|---|
| The key index doubled its two tables. It now grows by one shard of 256 keys | 202 ms in an enrollment | 22 ms, which was then the sweep |
| Forgetting the dropped peerings of a hub moved its vector once for each | not timed | one pass for 4,096 pairs |
| The checks of `key_lifetime` and of old keys read every node, or 8,192 with their peers | not timed | 32,768 and 1,024 nodes a second |

Selecting the groups to peer is still one entry, whose time grows with the number of rules.
