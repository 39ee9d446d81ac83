# A fork that had saved nothing exited, once its log was compacted

**Found by** a model, as a lead. A model developer reproduced it on real processes.

**Symptom.** An image of a sole voter ran alone until it had compacted its ticks. When the grown cluster reached it, it wrote `forked`
and exited instead of rejoining. Restarted voters then waited for it.

**Cause.** It searched its log for requests, and took missing entries for some.

**Failed attempt.** The state machine remembered the last client request that it had applied. A compacted fork then
[discarded the requests of an earlier process](fork-discards-saved-request.md) without exiting. That is worse, so the change was reverted.

**Fix.** The index of that request is now part of the snapshot, so it outlasts both a compaction and a restart.

**Test.** `a_compacted_fork_without_a_request_rejoins`.

**Cost.** See [the same fix](fork-discards-saved-request.md#second-fix).
