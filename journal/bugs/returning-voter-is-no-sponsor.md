# A voter whose link had just returned was no sponsor

**Found by** a model tester who reviewed the [run records](../run-records.md).

**Symptom.** One voter's link returned, another's failed a second later, and the third restarted cleanly. In 2 of 6 runs it waited for the absent voter.

**Cause.** A failed dial for pings, followed by a call that succeeds, meant release 0.4.0, which then got no ping for 5 s. A link that returns between the two gives the same results.

**Fix.** Only two such rounds in a row mean 0.4.0.

The tester also found that most clean stops of a leader logged an error about the closed log. A stopping process now drops the callbacks of its last writes instead of failing them.

**Tests.** `a_link_that_returns_between_a_dial_and_a_call_is_pinged_at_the_next_round`, `a_peer_without_pings_is_removed_after_two_rounds_and_tested_until_its_upgrade`
and `a_write_after_the_end_of_the_run_is_neither_acknowledged_nor_failed`.
