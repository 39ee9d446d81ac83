# An idle, half-closed connection sent acknowledgements without a pause

**Found by** a model tester.

**Symptom.** After an upload that ended as the window closed, the agent sent 100 MB/s and used a whole core.

**Cause.** smoltcp stops its zero-window probe timer only when the window opens. In FIN-WAIT-2 it sends an acknowledgement when
that timer expires, and does not restart it.

**Fix.** In FIN-WAIT-2 the adapter tells smoltcp that the window is open. Nothing is left to send in that state.

**Tests.** `upload_that_ends_at_a_closed_window_leaves_the_connection_idle` in `ceview-stack`, which failed without the fix.

**Cost.** smoltcp processes one more empty segment for each one received in FIN-WAIT-2 with a closed window.
