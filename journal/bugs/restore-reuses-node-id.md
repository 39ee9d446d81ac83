# After a restore, datagrams for a lost node reached another node

**Found by** a model tester.

**Symptom.** A UDP forward delivered to a node with another name and address.

**Cause.** The restored cluster gave the ID of the lost node to a new one. The sender took that for one peer with a new
address, and kept its flows.

**Fix.** Across epochs, a peer whose name and keys both differ is another node: its flows and tunnel end. Suspended flows
get the same check.

**Tests.** `flow_reaches_no_node_that_gets_the_id_of_its_peer_after_a_restore` in `ceview-tunnel`.

**Cost.** The connections to a node that the lost history both renamed and rotated can be reset.

## The address of a lost node

**Found by** a model tester. The first node that enrolled after a restore got the address of the first lost node, and with it
whatever an application or a reapplied policy had for that address.

The cluster does not know those addresses, but allocation is sequential. From state version 5 a restore moves the allocator past
half of the unused addresses, 65,536 at most, which then come last. The test is
`a_restored_cluster_skips_the_addresses_that_the_lost_history_allocated`.

This cannot cover an address that the lost history imported or moved a node to, a history that used over half of the unused
addresses, or the enrollments between two restores of one backup.

A model tester showed that two restores in sequence skipped one full cycle. Only the addresses up to the end of the range now count,
so each restore skips fewer: `a_second_restore_does_not_return_to_the_skipped_addresses`.

A model tester showed that this skipped almost nothing near the end of the range: 10 lost names of 139 unused addresses collided. A restore
now skips at least a quarter of the unused addresses, and wraps around for that:
`a_restore_skips_a_quarter_of_the_unused_addresses_from_any_cursor`. The third restore in a row can thus reach what the first had skipped.

## After a repeated renumber

A model tester repeated a lost renumber, as the runbook says, and the next node got a lost node's address and its rule. Only the range at the restore was skipped.

**Fix.** A restore also skips in the old range of an open renumber, and a mesh that was ever restored skips in each range that it moves to.
`a_restored_cluster_skips_the_lost_addresses_of_a_repeated_renumber_or_abort` failed without it.

**Cost.** In such a mesh, automatic addresses start up to 65,536 addresses into every new range.

**Still open.** Two restores of one backup skip to the same address. The second cannot know of the first, so an offset from the clock would only make a collision less
likely, and was not built. The expected failure is `two_restores_of_one_backup_allocate_different_addresses`.

Another model tester showed that the fix covers only a mesh's first restore. After that, a lost renumber has skipped as far as its repetition does. Skipping once for each
restore would need their count in the state, and was not tried. The expected failure is `renumbers_before_and_after_a_second_restore_allocate_different_addresses`.

## A lost rename and rotation

A model tester showed the first fix's cost on real processes: the connections of such a node are reset, and 0.3.0 keeps them. It is still open.
A peer sees the same two records as when another node has got the ID and the address, so comparing addresses too would trade the reset for a delivery to the wrong node.
Telling them apart needs node IDs that no restore reuses, which was not built. The expected failure is `flow_survives_a_lost_rename_and_rotation`.

The open cases after a restore are **settled** in [unknown-lost-history.md](../unknown-lost-history.md).
