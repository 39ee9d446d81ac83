# A resumed controller took nodes offline that had moved

**Found by** a model, as a lead. A model developer reproduced it on real processes.

**Symptom.** A follower was paused while 60 nodes started. When it resumed, 15 that forwarded under other controllers read `offline`
until they had reconnected. A change does not wait for such a node to be `enforced`.

**Cause.** Its queue still had their `Online`, followed by a status from before their first lease. The `Online` moved each node back, so the status counted.

**Fix.** From state version 5, the report has the replicated time of the admission. One that is older than another replica's session moves
nothing, so the reports after it are ignored. Both sessions still end, because the sender may only have lagged, and the node has to repeat its
release and lock. It stays `live` meanwhile. Dropping the queue after a pause would miss the batch that is already in a socket.

On real processes, no node read `offline` in four pauses, against 20 to 23 of 60 before.

**Test.** `late_reports_of_a_paused_replica_do_not_take_a_node_that_has_moved_offline`.

**Cost.** A few bytes for each connection in the log, and for each node in the state.

The fix was withheld at first, because those bytes shifted a simulation onto [a bug of the pacer](pacer-measures-its-own-rate.md).
