# A node keeps an exclusion that no longer exists

**Found by** a model, in an earlier review. **Open.**

**Symptom.** A `--tun` node stores an exclusion and loses its controllers. A restore from an earlier backup drops that exclusion, and a
node moves into it. The first node sends clear text to that address. An old disk, or a disconnect before the first report, has the same effect.

**Cause.** A withdrawal waits for each node that stores the exclusion, but the restored state knows of neither.

**A failed attempt.** The agent used its exclusions only once a controller had sent them in this run. That ended the leak in the test. But a
node that restarts in an outage then lost its excluded LAN, and `an_exclusion_holds_after_a_restart_without_a_controller` failed. In both
tests the node has the same disk and gets no message, so no rule in the agent can pass both. The attempt was undone.

The disconnect before the first report is not subject to that argument: the node could wait until its report is committed. That was not tried.

**Test.** `a_node_that_missed_a_restore_sends_no_clear_text` is expected to fail.
