# After a restore, a removal was complete while nodes that the backup lacked still connected

**Found by** a model tester.

**Symptom.** A deny-all policy completed at once, and two isolated nodes kept their connection.

**Cause.** The gate counted the nodes and reserved names of the backup. The cluster cannot know of others.

**Fix.** From state version 5, no rule change or revocation completes for the longest lease of the restored settings, or
until `ceview node confirm-down nodes~lost`. Any rule change can deny what the lost rules allowed, so all wait. The lab, the
promise check and the simulation give that confirmation as their operator.

**Tests.** `removal_after_a_restore_waits_for_the_nodes_that_the_backup_may_lack` in `ceview-rollout`.

**Cost.** A restore has one more step. The timeout was [later removed](restore-loses-longer-lease.md), because the lost settings can have a longer lease.
