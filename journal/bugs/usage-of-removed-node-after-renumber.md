# After a renumber, a rule that a removed node had used was unused

**Found by** a model tester.

**Cause.** The renumber translated the rule's subnet. The removed node kept its old address, which no longer matched.

**Fix.** Such a flow is treated like that of a deleted node: each rule that may have allowed it counts as observed only since then.

**Rejected.** Translating the address: a plan maps only members, and is kept for a limited time.

**Test.** `a_use_by_a_removed_node_limits_the_observed_time_after_a_renumber`, which failed without the fix.

**Cost.** Other rules for the same service and peer get the shorter time too.
