# A restore assumes nothing about the lost history

## The problem

Six expected failures had one cause: the restored cluster treated its backup as the whole truth. It assumed that the lost history had made
no new peering, granted no longer lease, allocated addresses only from where the backup stood, and that a name and a key identify a node.
Two of them broke a promise on real processes. A third rule set was in force during a rule change, and a new node got the address on
which a lost node still forwarded.

Everything below except the hourly dial starts with state version 6, which every restore now reaches.

## The queue

| option | result |
|---|---|
| wait for the peerings in the backup (0.4.0) | misses a pair that peered later, a longer lease, and nodes that the backup lacks |
| wait while any two known nodes have not resynced | [was built and undone](bugs/third-rule-set-after-restore.md), because it delays removals. It also misses two lost nodes, or a lost one and a known one |
| **also wait until `nodes~lost` is confirmed down** | chosen |

The earlier proof stands: the cluster receives the same messages whether or not two absent machines share a flow, so it must wait in both
runs or break P2 in one. What changed is the choice. A delay is allowed and a third rule set is not, revocations never wait, and
`--overlap` exists for an operator who prefers the removal. The hold stops no packet of the absent machines. It only keeps the promise true.

**Cost.** The first rule change after every restore needs a confirmation or `--overlap`. With gateways that are offline for hours, the queue
waits until all but one have returned.

## Addresses

A restore skips unused addresses, and two restores of one backup skipped the same number. The skip now has an offset from the epoch, by
Fibonacci hashing, which separates the epochs of successive restores most. A random number would need a new field in the log entry.

My first version skipped between a quarter and a half of the unused addresses, instead of a half. An existing test showed that this
gave up the protection of a lost history that had used 48% of them. The offset is now added to the old skip, and is at most an eighth,
so that two restores in sequence still do not wrap around to the first lost addresses. The skipped addresses come into use up to an eighth earlier.

An offset only makes a collision unlikely: about the number of lost and new nodes, divided by an eighth of the unused addresses. No
allocator can do better, because the lost history may have imported any address. So the harm is stopped too. For 30 days, a policy with a
new literal that selects an automatic address from after the restore is refused, unless the request's inventory states that address. `--force`
does not override it, because the export of a lost policy needs `--force` anyway. Without the limit, a mesh that was restored once would
need confirmations for good.

## Node IDs

A peer took two records with one ID for different nodes if both name and keys differed, which reset the flows of a node whose rename and
rotation were lost. A restore now writes the epoch of its source into each record that has none, and a peer takes two records from the same
epoch for one node. Writing the epoch at enrollment would have left out every node of 0.4.0. An epoch inside the ID is impossible, because IDs
are dense array indexes. The comparison of names and keys stays for records of different epochs, which a restore by 0.4.0 also produces.

**Cost.** Two bytes for each record in a view, and up to seven after a restore.

## Revoked agents

A revoked agent never dialed, so it could not learn that a restore had lost its revocation, or the confirmation of its stop. It now dials once an hour,
also after a failed dial. [An earlier attempt](bugs/revoked-in-lost-history.md) was undone for the documented silence, which is not worth two bugs.

## What remains

- Two isolated machines keep the lost rules until their leases end. No message reaches them.
- A program that has stored a lost node's address can reach a new node by chance, if the rules allow that flow.

## Changed tests

| test | change |
|---|---|
| `after_a_restore_only_a_pair_with_a_removed_flow_holds_the_queue` | deleted: it required the opposite. The test of two known peers now runs at version 5 |
| the tests of `complete` after a restore | their rule change overlaps, so that it starts |
| `a_restored_cluster_skips_the_addresses_that_the_lost_history_allocated` | 39 new addresses avoid the 50 lost ones, not 50 |
| `a_second_restore_does_not_return_to_the_skipped_addresses` | its exact address includes the offsets of both epochs |
| `a_restore_keeps_the_stops_of_revoked_peers` | no backup can hold a later stop. It now requires the release after the next dial |
| `a_node_that_the_lost_history_revoked_returns_from_another_endpoint` | moved to the simulation, where an hour takes seconds |
| the black-box `test_read_before_restore_permits_no_overwrite` | its rule change right after the restore has `--overlap`, because it would wait for the confirmation |
