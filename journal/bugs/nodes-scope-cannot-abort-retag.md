# A token with the scope `nodes` could not abort its queued retag

**Found by** a model tester, on real processes.

**Symptom.** The abort was refused for lack of the scope `policy`.

**Cause.** Every rule change needed that scope, also one that only retags.

**Fix.** A queued change that only retags needs `nodes` alone.

**Test.** `a_token_for_rules_cannot_abort_a_queued_retag`.

**Cost.** None.
