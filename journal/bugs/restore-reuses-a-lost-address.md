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
`a_new_node_avoids_the_addresses_of_a_lost_history_that_filled_the_range` and `a_new_node_avoids_the_addresses_that_a_lost_history_imported_into_a_large_range`
are expected to fail.

## Two failed attempts at the rest

Only a refusal is complete. Both attempts refused an automatic address until `nodes~lost` was confirmed down, and named two ways on: that confirmation, or an import
with an address. Both were reverted.

| attempt | commit | result |
|---|---|---|
| Refuse in every range | 1142b0da | Five tests of the simulation's seeds failed with nodes that were locked out |
| Refuse only with under 1,024 free addresses, where a collision is likely | 5242dd58 | Three still failed, after a renumber into a /28, with `P4: n3 kept its disk, and is locked out`. A collision in a larger range remained |

An agent exits at a refused enrollment. A retry would not be enough, because the confirmation is true only once the last lost node has stopped. That takes a whole lease if
one truck is away. Until then a lost node that is in no export cannot enroll again, unless the operator chooses its address and so takes the same risk. An ephemeral node cannot use
an imported address at all, so every job would fail. An operator would then confirm too early, and removals would be `complete` while lost nodes carry them.
