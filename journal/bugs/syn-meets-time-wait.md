# A userspace client's connect timed out at a socket in TIME-WAIT

**Found by** a model tester. Release 0.3.0 has it too.

**Symptom.** A userspace client opened over 32,768 connections in 60 s to a `--tun` server that closed first and had `tcp_rfc1337=1`. Once the ports had
wrapped, 32 connects failed after 20 s.

**Cause**, from the code and without a capture. smoltcp chooses a random initial sequence number, so half the SYNs are below the old connection's. The stack
relied on its reset to remove the old socket, which that setting prevents.

**Fix.** The old socket's answer has the number at which it ends. The stack then connects again at once, with a later number. smoltcp takes no number from its
caller, so the stack draws until one fits. That happens once for each connection, so a peer cannot extend the handshake without limit.

**Test.** `connect_passes_a_time_wait_socket_that_ignores_resets`, which was an expected failure. It scripts the server. The case was not repeated against a kernel.
