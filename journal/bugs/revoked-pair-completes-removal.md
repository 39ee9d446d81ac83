# A removal completed while two revoked peers carried it

**Found by** a model tester, on real processes. Release 0.3.0 has it.

**Symptom.** Two isolated peers were revoked. The second revocation and two later rule changes were `complete`, and a flow that both
changes denied still connected.

**Cause.** A dropped peering was kept only for an end that is a member, so the second revocation forgot it.

**Fix.** From state version 5 it is also kept while both ends are leased, and neither has acknowledged the drop.

**Test.** `revoking_the_awaited_peer_does_not_complete_a_revocation`, which had required the early completion.

**Cost.** Such a pair holds a removal of its flows, and the queue behind that, as two offline peers do: until a lease ends or one is
confirmed down. A revoked node acknowledges nothing, so this includes two online peers that are revoked within one round trip.

A second model tester showed that with `node revoke a b` and a pause of 0.3 s. The fix stays: the queue says what it waits for, while the
old bug reported a removal as `complete` that was not. If the pair held only `complete`, its flow could outlast a third rule set (P2).
Releasing online peers needs a last acknowledgement from a revoked node, which was not built. The expected failure is
`two_revoked_peers_do_not_hold_the_queue`.
