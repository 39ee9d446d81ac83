# Two of three voters saved nothing after one of them restarted

**Found by** a model tester, on release 0.5.0.

**Cause.** A restarted voter could not prove that its disk was current, and waited for the voter that was down.

**Fix.** [Run records](../run-records.md), which also lists the cost and what remains.

**Tests.** `two_of_three_voters_save_changes_through_clean_restarts` and `two_of_three_voters_save_changes_through_crashes_within_one_boot`.
Three more tests in `restarts.rs` start old disks: an image of a stopped voter, a rollback within one run, and a rollback under a single controller,
which was not detected before.
