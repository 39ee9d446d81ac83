# `complete` came while a live node lacked an added flow

**Found by** a model tester.

**Symptom.** `policy apply --wait complete` exited with 0 after 2 s, and the new port was closed on a server that was listed as live. The server had just lost its controller.

**Cause.** A rule change skipped a node that was silent for `step_timeout`. That is right for a removal, which one end enforces, but an addition needs both ends.

**Fix.** From state version 7, a change that adds a rule or changes a tag, or ends a stage that does, skips no silent node. My first version waited for `enforced`, and an existing test showed that
one node with a failed disk then held every change for ever. A node that has reported an error is therefore still skipped.

**Cost.** Such a change, and each later one, stays open until the silent node is offline, which takes up to 10 s. The queue does not wait for that. One flag for each open change.

**What remains.** A node whose error is not that of its disk can lack the flow. It is listed as failing, and the change names it.

This fix let [a hung disk hold `complete`](hung-disk-holds-changes.md).

**Test.** `a_complete_rule_change_is_in_force_on_every_live_node`, which was expected to fail.
