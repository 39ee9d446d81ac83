# A delayed enrollment undid a removal

**Found by** simulation seed 1033954, and shown on release 0.3.0 by a model tester who delayed a follower's proposal.

**Symptom.** A node that had rotated its key and been removed became a member again, under the retired key.

**Cause.** An enrollment was idempotent only while the state had its key.

**Fix.** It carries the generation that its replica saw, and is refused as stale after such a rotation or removal.
[Proposals that commit late or twice](../late-proposals.md) has the options and the cases that remain.

**Tests.** Those in `late_proposals.rs` of `ceview-rollout`. The three that expect a stale enrollment fail without the check.

**Cost.** Added fields in the log and the state, and one more dial after a stale enrollment.
