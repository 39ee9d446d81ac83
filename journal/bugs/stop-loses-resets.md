# A userspace agent that stopped did not reset an idle connection

**Found by** a model. It repeated on a connection whose tunnel's session had expired before the next keepalive.

**Symptom.** After SIGTERM, a `--tun` peer's connection stayed established.

**Cause.** The reset waited for a handshake, and the shutdown discarded that queue.

**Fix.** The agent waits for the queue, within the 1 s that it already allowed for resets.

**Test.** `a_userspace_agent_that_stops_resets_a_connection_whose_tunnel_has_no_session`.

**Cost.** A stop takes 1 s longer while packets wait for an unreachable peer. A reset that the network loses is not repeated.

**A regression,** found by a model tester: during that second the agent still accepted connections, and never reset them. The stack
now refuses every connection after it has reset the open ones. `stack_opens_no_connection_after_it_has_reset_all` failed without that.
