# A deadline cut off most of the fleet without approval

**Found by** a model tester.

**Symptom.** 240 of 400 nodes were cut off when a controller failed together with them.

**Cause.** The nodes of the failed controller were excused for a minute, and did not count. Each of the two groups was under
the limit.

**Fix.** From state version 5 the count includes awaited nodes that are silent but excused, and the nodes that the same
deadline has cut off and that have not resynced.

**Tests.** `nodes_of_a_failed_controller_count_toward_the_approval_of_a_cut_off` in `ceview-rollout`.

**Cost.** A cut-off can wait until the nodes of a failed controller have moved.
