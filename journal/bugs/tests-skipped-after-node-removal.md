# Removing a named node turned off the tests for retags

**Found by** a model tester, on release 0.3.0.

**Symptom.** After `node remove` of a node that some rule names, `node tag` accepted a tag that a `deny` test forbids.

**Cause.** A retag was refused only if the policy passed before it, and an unknown name failed the check before any test ran. One test
that failed for a later enrollment had the same effect, and so had both for a rename.

**Fix.** A retag runs the tests despite unknown names. If one fails already, they run on the pairs of the retagged node. A rename
changes no verdict, so it only looks for both names in the policy.

**Test.** `tests_guard_retags_and_renames_although_the_policy_already_has_an_error`.

**Cost.** A node for which a test fails already can only get tags with which it passes.
