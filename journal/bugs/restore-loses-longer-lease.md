# A removal was `complete` within a lease that a restore had lost

**Found by** a model tester. Release 0.3.0 has it too.

**Symptom.** Two nodes got a tag with a longer `offline_deadline` after the backup. After the restore, a revocation was `complete`
when the shorter lease ended, and the revoked node still connected.

**Cause.** A restore assumed for each member the lease of its tags in the backup.

**Fix.** Until a member has resynced or is confirmed down, it counts as leased for the longest duration of any tag. Its cut-off time
is unchanged.

**Rejected.** Extending the node's own lease: a renewal never shortens that, so every node that failed in the following days
would be cut off late.

**Test.** `removal_after_a_restore_waits_for_the_lease_of_a_lost_tag`, which failed without the fix.

**Cost.** A dead node holds `complete` after a restore for the longest lease instead of its own. `confirm-down` ends that.

**Open.** If the lost history raised a deadline in the settings, no fix exists: the backup is identical to one that lost nothing, and the nodes that
hold the longer lease are the unreachable ones. `removal_after_a_restore_waits_for_the_lease_of_a_lost_setting` is expected to fail.
