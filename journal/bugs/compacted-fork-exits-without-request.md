# A fork that had saved nothing exited, once its log was compacted

**Found by** a model, as a lead. A model developer reproduced it on real processes.

**Symptom.** An image of a sole voter ran alone until it had compacted its ticks. When the grown cluster reached it, it wrote `forked`
and exited instead of rejoining. Restarted voters then waited for it.

**Cause.** It searched its log for requests, and took missing entries for some.

**Fix.** The state machine remembers the last client request that it has applied. A received snapshot still counts as one.

**Test.** `a_fork_with_a_compacted_log_exits_only_if_it_has_saved_a_request`.

**Cost.** None.
