# After a restore, a lost node's uses counted for another node

**Found by** a model tester.

**Symptom.** `policy usage` listed a rule that was never used as used, and the lost gateway's rule as unused.

**Cause.** A restore [reuses node IDs](restore-reuses-node-id.md). The server's record of uses is keyed by ID, and outlived the epoch.

**Fix.** In a new epoch, a node keeps only the record of a peer that is the same node before and after. It shortens its coverage
to exclude the uses that it forgets, so the answer is "unknown" and not "unused".

**Rejected.** Keeping the IDs that the backup had: a node cannot tell which those are.

**Test.** `a_restore_ends_the_record_of_an_id_that_another_node_may_get`, which failed without the fix.

**Cost.** A restore also forgets the uses of former peers that it did not lose.
