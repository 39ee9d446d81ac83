# After a restore, a rule change started while two peers ran the lost rules

**Found by** the lab's checker, when `restore.toml` ran with `overlap=false`.

**Symptom.** An isolated warehouse kept a grant that only the lost history had. A rule change was `enforced` meanwhile, so a flow
passed that neither its old nor its new rules allow (P2).

**Cause.** The queue waited only for pairs that lack a known removal. A restore is a rule change too, from rules that are unknown.

**Fix.** From state version 5, a peering of the restored state holds the queue while both ends are leased and have not resynced,
as it does for any removal (R9). The command names those nodes and what releases the queue. An absent node whose peers have
resynced holds nothing, so offline gateways do not.

**Tests.** `after_a_restore_two_peers_that_have_not_resynced_hold_the_queue`, and `restore-queue.toml`, which was an expected failure.

**Cost.** With two such peers away, the lost rules that an operator applies again wait too, for up to a lease, unless they have
`--overlap`. They also wait if the lost history changed no rule, because the cluster cannot tell.

## What remains

Two nodes that first peered in the lost history, or that the backup lacks, hold only `complete`. The expected failure is
`a_peering_that_only_the_lost_history_has_holds_the_queue`.

No fix can wait only for pairs that carry such a flow. Take two histories after one backup, in which the same two nodes are cut off
from the controllers. In one they have peered under a lost grant, and in the other they have not. Only they and the lost
controllers knew of the peering, so the restored cluster receives the same messages in both, and decides alike. To wait in the first,
it must wait whenever any two nodes are away, or for `nodes~lost`. A fleet with offline gateways would then start no rule change for
a day after each restore, and the lost removals would stay open between its live nodes. That was rejected.

**Failed attempt.** The queue waited whenever two nodes had not resynced. The expected failure then passed, and
`after_a_restore_only_a_pair_with_a_removed_flow_holds_the_queue` failed: unrelated offline nodes kept every removal queued. The hold stops no
packet of the two nodes, so it only kept more removed flows open. It was undone. The same holds for two known peers after the source's longest lease:
they may have [a longer one](restore-loses-longer-lease.md), and nothing tells them from dead nodes.

The open cases after a restore are **settled** in [unknown-lost-history.md](../unknown-lost-history.md).
