# A rebooted host behind `--expose` or `--forward` never reset the other end

**Found by** a model tester. Release 0.3.0 has it too.

**Symptom.** An idle connection was still open at its far end 900 s after the LAN host at its local end had lost it.

**Cause.** The agent answers the far end's keepalives itself, and its kernel socket had none.

**Fix.** That socket has keepalives from 2 min of silence, and fails after 10 min.

**Cost.** Two packets on the LAN every 2 min for each idle connection.

**Test.** `kernel_fails_a_connection_to_a_silent_local_host_after_ten_minutes` reads the socket's options, and failed without the fix.
