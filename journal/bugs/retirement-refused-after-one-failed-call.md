# One failed call refused `retire-ca`

**Found by** `a_retirement_right_after_a_rotation_waits_for_the_new_certificates`, which failed in 1 of 120 runs on busy cores.

**Cause.** The wait for the new certificates covered only the controllers that answered, so one failed status call ended it with a refusal.
Why that call failed was not traced.

**Fix.** The leader repeats its calls until every member allows the retirement, within the same 2 s.

**Cost.** The refusal for a stopped controller takes those 2 s.

**Test.** `a_retirement_asks_a_controller_again_after_a_failed_call`.
