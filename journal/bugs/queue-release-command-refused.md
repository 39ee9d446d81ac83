# The printed command that releases the queue was refused

**Found by** a model tester, in the unreleased fix that made the queue the default.

**Symptom.** A queued quarantine suggested `policy rollback 4 --if-match 4 --overlap`, which failed because the policy named a
removed node.

**Cause.** A rollback to the newest change validated the policy again, although it changes nothing.

**Fix.** If that change is queued, the rollback is an empty rule change, at no cost.

**Test.** `rollback_to_the_newest_change_releases_the_queue_although_a_named_node_was_removed`.
