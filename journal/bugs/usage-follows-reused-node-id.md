# After a restore, a lost node's uses counted for another node

**Found by** a model tester.

**Symptom.** `policy usage` listed a rule that was never used as used, and the lost gateway's rule as unused.

**Cause.** A restore [reuses node IDs](restore-reuses-node-id.md). The server's record of uses is keyed by ID, and outlived the epoch.

**Fix.** In a new epoch, a node keeps the ID only of a peer that is the same node before and after. Its other uses belong to an
unknown peer. A rule that may have allowed one counts as observed only since then, and its removal has an unknown pair.

**Failed attempt.** Erasing those uses and shortening the coverage. A second model tester showed that `--max-ended 0` then passed,
because it examines short records only for current peerings.

**Rejected.** Keeping the IDs that the backup had: a node cannot tell which those are.

**Tests.** `a_restore_ends_the_record_of_an_id_that_another_node_may_get` and `a_use_by_a_lost_node_makes_the_impact_unknown`,
which failed without the fix.

**Cost.** Former peers that the restore did not lose become unknown too. For a day, `--max-ended` then refuses retags, and edits of a
rule's selectors, that they may concern. It also refused wider ports, until a third model tester showed that.
