# The runbook's repeated rule changes queued after a restore

**Found by** a model tester.

**Symptom.** The runbook said to apply the lost rule changes again, and that they are enforced at once. With both ends of the first
removal offline, the second queued for up to a day, and its flow stayed open between live nodes.

**Cause.** The sentence assumed `overlap=true`, which is no longer the default.

**Fix.** The runbook applies the lost rules and tags in one change. The queue itself is what P2 requires, and the command reports it.

**Test.** None: only the document changed.

A [later fix](third-rule-set-after-restore.md) can queue the first change too.
