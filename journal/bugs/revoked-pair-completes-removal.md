# A removal completed while two revoked peers carried it

**Found by** a model tester, on real processes. Release 0.3.0 has it.

**Symptom.** Two isolated peers were revoked. The second revocation and two later rule changes were `complete`, and a flow that both
changes denied still connected.

**Cause.** A dropped peering was kept only for an end that is a member, so the second revocation forgot it.

**Fix.** From state version 5 it is also kept while both ends are leased, and neither has acknowledged the drop.

**Test.** `revoking_the_awaited_peer_does_not_complete_a_revocation`, which had required the early completion.

**Cost.** Such a pair holds a removal of its flows, and the queue behind that, as two offline peers do: until a lease ends or one is
confirmed down. A revoked node acknowledges nothing, so this includes two online peers that are revoked within one round trip.
