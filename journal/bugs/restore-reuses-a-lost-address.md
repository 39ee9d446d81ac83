# A new node gets the address of a lost node that still runs

Found by a model tester on release 0.5.0.

**Symptom.** In a /27, 22 nodes enrolled after the backup. The first node after the restore got the address of one of them.

**Cause.** A restore skipped about half of the unused addresses, and went on in the lost history's direction.

| option | result |
|---|---|
| Refuse automatic addresses until `nodes~lost` is confirmed | Complete, but the guide of 0.5.0 enrolls before that step, and ephemeral jobs would stop for as long as one truck may be away |
| **Reverse the search** | Chosen. Two histories meet only when together they have used all but the offset, which is at most an eighth |

A second restore within 30 days has lost addresses at both ends, so it skips to the middle as before.

**What remains.** The lost history may have imported any address, or have gone around the whole range. No allocator can know that. The guide now imports the
lost rows first, and the check of new literals stays.

**Cost.** Addresses descend from the top of the range after a restore. It starts with state version 7.

**Test.** `a_restored_cluster_avoids_the_addresses_of_a_lost_history_that_filled_most_of_the_range`.
`a_new_node_avoids_the_addresses_of_a_lost_history_that_filled_the_range` is expected to fail.
