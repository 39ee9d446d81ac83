# A read in a lost epoch hid another operator's change

**Found by** a model tester. An operator read the policy after a restore. A second restore took a newer source, with another operator's
change. After one further retag, `policy apply` overwrote that change without a refusal.

**Cause.** An unknown `last_read` was ignored only if it was above the newest ID. One from the lost epoch is below that, and above the unseen change.

**Fix.** If no later change refuses the request, an unknown ID that follows a retained version counts as no read.

**Failed attempt.** Ignoring that ID from the start made a refusal also name changes that the operator had seen, which
`no_restore_reuses_the_id_of_a_lost_change` showed.

**Cost.** An operator whose last read was in a lost history may have to read the policy again.

**Test.** `a_read_in_a_lost_epoch_has_seen_no_change_of_an_earlier_epoch`.
