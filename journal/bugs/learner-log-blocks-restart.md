# A non-voter's log blocked the restart of a cluster

**Found by.** A model tester, on real processes.

**Symptom.** After a power loss every controller ran, and no leader was elected.

**Cause.** Recovery took the longest log of any peer as the minimum for a candidate. A learner or a removed leader can have
the longest, and cannot campaign.

**Fix.** A log counts only if its holder is a voter in it.

**Test.** `the_log_of_a_learner_or_of_a_removed_leader_is_no_bound`.

**Cost.** None.

**Limits and rejected ideas.** The exhaustive model still has no learner.
