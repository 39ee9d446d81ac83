# A killed agent ended new connections as if they were complete

**Found by** a model tester, in a burst of 200 connections.

**Symptom.** Clients of `--forward` and services behind `--expose` read an empty stream with a clean end.

**Cause.** The agent set `SO_LINGER` when a connection's task first ran, after the kernel had completed the handshake.

**Fix.** A forward's listener has the option, which its connections inherit. The socket to a service has it before it connects.

**Test.** `killed_agent_resets_a_service_connection_that_it_has_not_seen_open` failed without the fix. A signal cannot hit a forward's
window reliably. The tester's script had found 424 clean ends there in 30 rounds, and found none in 20.

**Cost.** None.
