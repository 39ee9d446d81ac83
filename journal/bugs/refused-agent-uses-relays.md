# A refused agent kept using the relays

**Found by** a model tester.

**Symptom.** A refused duplicate took the live instance's relayed traffic, and a revoked agent kept dialing.

**Cause.** Keepalives did not depend on the node's state, and each moved the node's location.

**Fix.** An agent that is refused as a duplicate or as revoked closes its links until its next `Welcome`.

**Tests.** `a_revoked_agent_sends_nothing` in `system_underlays`, which failed without the fix.

**Cost.** A refused duplicate behind NAT gets no prompt, and returns after its own backoff.
