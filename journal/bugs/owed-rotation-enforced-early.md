# A rotation that a resync owed was `enforced` at once

**Found by** a model tester, on real processes.

**Symptom.** A copy took a node over during a rotation. The automatic rotation behind it read `enforced`, although the node was live
and had not generated its key.

**Cause.** The resync starts that rotation, and the node becomes reachable only in a later entry. `enforced` waits for reachable nodes,
so it waited for none. The rotation that a cut-off node owes after its readmission starts in the same way.

**Fix.** From state version 5, an owed rotation waits for all its nodes during its first `step_timeout`. The usual cohort then applies,
so a node that takes longer to come online is not awaited, as in every other change.

**Test.** `owed_rotation_is_not_enforced_before_its_node_can_come_online`. The tester's case now reads `running`.

**Cost.** If the node stays offline, `enforced` comes one `step_timeout` later.
