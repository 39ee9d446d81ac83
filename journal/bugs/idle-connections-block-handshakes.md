# Idle connections kept nodes and controllers out

**Found by.** A model tester, on real processes.

**Symptom.** 600 to 1,100 connections that sent nothing blocked the node port or the peer port.

**Cause.** A connection held a handshake permit from `accept` until its timeout.

**Fix.** A permit is taken only after the ClientHello, and one address gets at most three quarters of them. Silent
connections have their own limit, at which the oldest are closed.

**Test.** `idle_connections_delay_no_handshake_on_the_node_port_or_the_peer_port`, and the tests of `handshake_limit.rs`.

**Cost.** In a reconnect storm, clients wait in the process for up to 2 s instead of in the accept queue.

**Limits and rejected ideas.** Several hosts that each send ClientHellos and then stall could still take every permit. See
`stalled-handshakes-of-several-hosts.md`.
