# A removal did not reset a client without a controller

**Found by** a model tester.

**Symptom.** The server had the removal and the client did not. The client's connection hung until its own timeout.

**Cause.** The server's filter told only its own application, and dropped the client's segments silently.

**Fix.** The server sends a notice inside the tunnel: from the sweep after a change, in answer to a packet of a revoked flow, and before it closes the tunnel of a dropped peering.
The client's filter then gives the error of a local denial. On an old mesh, where the other end may have no agent, a segment gets a plain reset.

A plain reset in the tunnel lost. It is a packet of a denied flow, and would race with the client's own update and change its error from `denied by policy`.

**Cost.** One message for 32 revoked connections, and at most four repetitions a second for each peer.

**What remains.** Both agents need 0.6.0. The notice before a dropped peering is sent once, and only on an existing session. A new connection still times out, because a denied SYN
can also come from a client that has a new rule first.

**Tests.** `connection_is_reset_at_an_end_that_lacks_the_removal` and `datagram_gets_an_error_at_an_end_that_lacks_the_removal`.
