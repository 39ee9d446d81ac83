# The upgrade derived old leases from the current settings

**Found by.** A model tester, on real processes, in the fixes of `upgrade-keeps-open-faults.md`.

**Symptom.** After the upgrade from 0.3.0, a removal was `complete` while it flowed. Either `offline_start_tags` had been cleared
after a `confirm-down`, or `offline_deadline` had been lowered after a restore.

**Cause.** Version 4 records neither the terms of a stored lease nor the deadline at a restore, and the upgrade used the current ones.

**Fix.** The upgrade reads the edits of the settings from the audit log. Lost nodes are suspected for the longest lease that was
allowed at the restore or since. If the mesh has ever used `offline_start_tags`, every cut-off or revoked node whose lease was ended
and has not expired is suspected, whatever its tags are. The members' own leases give no bound, because a backup can have no member.

**Tests.** `upgrade_suspects_a_confirmed_down_node_that_may_no_longer_start_offline` and
`upgrade_suspects_lost_nodes_for_the_lease_that_was_in_force_at_the_restore`.

**Cost.** In such a mesh, removals wait for the rest of those leases, or for `confirm-down nodes~suspected`. An edit that is older than
the audit log's 100,000 entries is not seen.

## Live nodes

A node that was not confirmed down, and had lost its offline start before the upgrade, was still not suspected. Version 4 does record
which nodes those can be: the audit log has the earlier `offline_start_tags`, and the policy's history has the earlier tags of nodes.

**Fix.** In place of the rule for confirmed-down nodes, the upgrade suspects each node with an unexpired lease that has or had a tag
which was in `offline_start_tags` within twice the longest lease.

**Tests.** `upgrade_suspects_the_old_disk_of_a_*` and `upgrade_suspects_no_node_whose_stored_leases_have_expired_or_never_existed`.

**Cost.** The history does not say when a retag started, so a node that lost such a tag long ago is suspected too, for one lease.

## Removed nodes, and two restores

A model tester found that the upgrade skipped removed nodes, which the fix above includes, and knew only the last restore. It now
suspects the lost nodes of every restore in the audit log. The tests are `upgrade_suspects_the_stored_lease_of_a_removed_node` and
`upgrade_suspects_the_lost_nodes_of_an_earlier_restore`.

A [later fix](upgrade-keeps-restore-timeout.md) replaced the timeout for lost nodes by the operator's confirmation.
