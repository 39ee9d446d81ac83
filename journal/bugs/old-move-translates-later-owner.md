# After a removal, the policy in force was refused

**Found by** a model tester.

**Symptom.** A rule named the address of a removed node, from which another node had moved earlier. The refusal suggested
giving the rule to that one.

**Cause.** Any unowned address in a retained plan counted as retired. Retaining more plans made that last longer.

**Fix.** An address of the range that a saved policy names is not retired, because the move would have rewritten it.

**Tests.** `an_earlier_move_does_not_translate_the_address_of_a_removed_later_owner` in `ceview-rollout`.

**Cost.** None.
