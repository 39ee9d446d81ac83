# The rollback of a removal from before finalizing stayed queued

**Found by** a model tester.

**Symptom.** A removal at state version 5 was held by an offline pair. After `finalize-upgrade`, its rollback waited for that pair.

**Cause.** Version 5 stored at most 16 port ranges for a pair, and no flag for a cut list. So no later change counted as allowing the flows again.

**Fix.** The upgrade to version 7 marks each list that is provably whole. A cut list covers at least 16 ports. It is also shorter than 16 by fewer ranges than the rules that the
source lost, which its backlog still has.

My first idea was that any list of under 16 ranges is whole. It is not: one wide range can cover the 16 that were kept of another rule's, and the rollback of only that range would
have completed a removal whose flows still pass.

**Cost.** One pass over the held pairs at the upgrade.

**What remains.** A removal of over 15 ports by a retag, or by many rules, still holds its rollback.

**Test.** `a_removal_from_version_5_is_undone_only_by_rules_that_allow_all_of_it`. The black-box test needs release 0.4.0, and was not run.
