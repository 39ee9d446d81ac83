# A resumed controller took nodes offline that had moved

**Found by** a model, as a lead. A model developer reproduced it on real processes.

**Symptom.** A follower was paused while 60 nodes started. When it resumed, 15 that forwarded under other controllers read `offline`
until they had reconnected. A change does not wait for such a node to be `enforced`.

**Cause.** Its queue still had their `Online`, followed by a status from before their first lease. The `Online` moved each node back, so the status counted.

**Attempt.** From state version 5, the report has the replicated time of the admission. One that is older than another replica's session moves
nothing, so the reports after it are ignored. Both sessions still end, because the sender may only have lagged, and the node has to repeat its
release and lock. It stays `live` meanwhile. Dropping the queue after a pause would miss the batch that is already in a socket.

On real processes, no node read `offline` in four pauses, against 20 to 23 of 60 before. But the larger report shifts the enrollment in
`a_rotation_with_rule_changes_stays_within_the_interfaces`, whose p99 becomes 162 ms, with a limit of 150. The new check never acts in that run.
Of seeds 1 to 6, that test passes with two before the change, and with five after it, but not with its own. The change is withheld for that.

**Test.** `late_reports_of_a_paused_replica_do_not_take_a_node_that_has_moved_offline` is expected to fail.
