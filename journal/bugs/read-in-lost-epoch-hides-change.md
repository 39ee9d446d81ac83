# A read in a lost epoch hid another operator's change

**Found by** a model tester. An operator read the policy after a restore. A second restore took a newer source, with another operator's
change. After one further retag, `policy apply` overwrote that change without a refusal.

**Cause.** An unknown `last_read` was ignored only if it was above the newest ID. One from the lost epoch is below that, and above the unseen change.

**Fix.** An unknown ID counts only if it precedes every retained version. It has no cost.

**Test.** `a_read_in_a_lost_epoch_has_seen_no_change_of_an_earlier_epoch`.
