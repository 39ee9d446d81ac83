# A policy and a concurrent retag or rename were both saved

**Found by** a model tester, on release 0.3.0.

**Symptom.** Each order of the two refused one, and submitted together at two controllers both passed.

**Cause.** Only the early commit tied a policy to the tags on which its tests had run. A rename was conditional on nothing.

**Fix.** A policy with tests or node names is conditional on the newest rule change, and from state version 5 a rename on the policy's
revision. The controller prepares the loser again. A rollback, which reading showed to race with an enrollment, carries the first node
ID that it has not checked, and `apply` checks the later ones.

**Tests.** `tested_policy_conflicts_with_a_concurrent_retag_or_rename_in_either_order` and
`rollback_is_refused_if_a_literal_gets_a_new_owner_after_the_plan`.

**Cost.** Two added log fields. Such a policy is compiled again after a concurrent retag.
