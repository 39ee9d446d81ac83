# After a restore by 0.3.0, a removal was `complete` within a lost lease

**Found by** a model developer, who left it as a cost of [the same fix for this release's restores](restore-loses-longer-lease.md#a-lost-setting).

**Symptom.** `offline_deadline` was raised after a backup, 0.3.0 restored that backup, and the controllers were upgraded. A removal was
`complete` once the backup's shorter lease had ended, while two unsynced nodes still carried it.

**Cause.** The upgrade suspected the machines of a lost history only for the longest lease in the audit log, which lacks the lost settings.

**Fix.** The upgrade of a mesh with a recovery epoch starts the same waits as a restore: for `confirm-down nodes~lost`, and for each member at a
restore that has neither resynced nor been confirmed down. The code that read restores from the audit log is gone.

**Rejected.** Holding only after a recent restore: a lease can last ten years, so no age is safe.

**Tests.** `upgrade_after_a_restore_waits_for_the_lease_of_a_lost_setting` failed without the fix. Three `upgrade_suspects_*lost_nodes*` tests
expected `complete` at the end of the known lease. They now require the hold at that time, and `complete` after the confirmation.

**Cost.** A mesh that was ever restored, or migrated from 0.1.0, needs those confirmations once. Its changes are `enforced` meanwhile, and name the command.
A node that was revoked between two restores, and not removed, needs one too.
