# A retry after 24 h was a new request

**Found by** a model that read the code. It was a known issue.

**Symptom.** With a long `--timeout`, or on a laptop that was suspended after a lost answer, a client could repeat a write whose outcome the cluster had forgotten.

**Fix.** The client sends no further attempt of a write in doubt once its wall clock shows 23 h, and reports an unknown outcome.

**Why the rest has no fix.** Another client's key is opaque. Telling an old one from a new one takes every key ever seen, which no bounded state holds.

Two jobs that share a token and state no base have none either. A job of an old commit that runs last sends the same bytes, in the same state, as a pipeline that reverts its last
commit. A pipeline that is the only writer must be able to do that. Both are now assumptions in `docs/guarantees.md`.

**Test.** `a_write_is_not_retried_once_the_cluster_may_have_forgotten_its_outcome`.
