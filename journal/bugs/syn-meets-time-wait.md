# A userspace client's connect times out at a socket in TIME-WAIT

**Found by** a model tester. Release 0.3.0 has it too. **Open.** No fix was tried, for lack of time to test one.

**Symptom.** A userspace client opened over 32,768 connections in 60 s to a `--tun` server that closed first and had `tcp_rfc1337=1`. Once the ports had
wrapped, 32 connects failed after 20 s.

**Cause**, from the code and without a capture. smoltcp chooses a random initial sequence number, so half the SYNs are below the old connection's. The stack
relies on its reset to remove the old socket, which that setting prevents. smoltcp takes no initial sequence number from its caller, so a fix would
repeat the connect on a new socket.

**Test.** `connect_passes_a_time_wait_socket_that_ignores_resets` is expected to fail.
