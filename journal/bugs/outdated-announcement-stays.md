# An outdated list of controllers and trust anchors stayed in force

**Found by** a model, as a lead. A model developer reproduced the effect in one process, but not the race on separate ones.

**Symptom.** Nodes kept a removed controller or a retired anchor, and `controller status` stayed unhealthy, until the next election.

**Cause.** A deposed leader forwarded its `SetCluster` to its successor, where it could commit after a newer one. The successor had
cached that the mesh held its description, and did not look again in that term.

**Fix.** The leader compares with the applied description on every pass, which the state publishes without its lock. It proposes only
to its own log. A late proposal of 0.3.0 is still forwarded, and is corrected on the next pass.

**Test.** `the_leader_corrects_an_outdated_description_that_commits_in_its_term`.

**Cost.** None.
