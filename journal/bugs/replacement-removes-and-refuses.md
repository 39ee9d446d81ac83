# `join --replace` removes the controller and then refuses the join

Found by a model tester on release 0.5.0, in a settled cluster of two voters.

**Cause.** The removal checked the replacement's addresses and release, but not that the remaining voter would need `--accept-old-images`.

**Fix.** It runs that check too, on the voters without the removed one. It has no cost.

**Test.** `a_replacement_that_needs_the_consent_of_the_operator_removes_nothing`.

The same tester's [abandoned join](abandoned-join-keeps-forming.md) has its own entry.
