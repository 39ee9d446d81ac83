# After a restore, revoking both ends of a lost flow released the queue

**Found by.** A model tester, on real processes, in the fix of `third-rule-set-after-restore.md`.

**Symptom.** Two isolated peers kept a flow of the lost history. Once both were revoked, a rule change started (P2).

**Cause.** The queue waits for known peerings, and that of two revoked nodes was forgotten at once.

**Fix.** From state version 5, a dropped peering is kept while the recovery awaits both ends. Counting any two revoked nodes as a
pair would also hold the queue for nodes that never peered.

**Test.** `after_a_restore_two_revoked_peers_that_have_not_resynced_hold_the_queue`.

**Cost.** Two dead peers whose revocations the restore lost hold the queue after they are revoked again, until `confirm-down` of one.
