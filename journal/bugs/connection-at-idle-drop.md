# A connection that opened as its idle peering was dropped needs a controller

**Found by** a model tester.

**Symptom.** With no controller reachable after the drop, the connection stalled, and was reset after 30 s.

**Cause.** A node cannot tell that drop from a revocation, so it suspends the flows and asks for the peering again.

**Fix.** Partial. If the node had reported the peer idle, it keeps the flows until a controller answers, so the connection is no
longer reset. It still passes nothing until then.

Two complete fixes were compared by argument, and not built. Using the dropped peering needs the node to withhold its
acknowledgement, which would also delay a revocation. Refusing new flows after an idle report would block peerings made ahead of
use, which are reported but never dropped.

**Tests.** `connection_on_a_peering_that_was_dropped_as_idle_outlasts_an_outage_of_the_controllers` uses a new call, so it was not
run without the fix. `connection_on_a_peering_that_was_dropped_as_idle_needs_no_controller` is expected to fail.

**Cost.** If such a peer was in fact revoked, its connections get their reset only when a controller answers.

**A second review** found no small fix, and built none. A drop that is marked as idle would let a node keep a peering on which it has
flows. The controllers would then have to go on sending that peer's keys, addresses and revocation, so the drop needs a second phase in the
replicated state. Even then, a first packet that reaches a node just after its drop is a first contact, which needs a controller.
