# A node that is the machine's resolver got clear text

A model tester found it on release 0.3.0. All traffic for that node left by the uplink before their first peering, and after its revocation.

**Cause.** A resolver stayed outside the tunnel unless it was a peer, and so no packet ever requested the peering.

**Fix.** The agent requests it, and stores that the resolver is a node until it leaves `resolv.conf`. Treating every resolver in the range as
a node would strand a machine whose real one is there. In a range that an uplink shares, only a current peer counts, so that moving
the peer frees the carrier's resolver.

**What remains.** Packets leave until the first answer, and for a node that no rule relates to this one: a controller does not reveal that it exists.

**Test.** `a_resolver_that_is_a_node_is_reached_without_a_peering_and_stays_closed_after_its_revocation`.
