# A renumber broke a peer that had missed a cut-off

**Found by** a model tester.

**Symptom.** An offline server kept its lease, but could not reach a gateway that had been cut off in a renumber and had
resynced.

**Cause.** The cut-off took the unswitched gateway out of the gate. The server had acknowledged every wave, and still dialed
the old address.

**Fix.** From state version 5, the generation that cuts off an unswitched node is a wave that its peers have to acknowledge.

**Tests.** `retirement_waits_for_a_peer_that_missed_the_cut_off_of_an_unswitched_node` in `ceview-rollout`.

**Cost.** Such a peer holds the retirement until it returns, or the deadline cuts it off too.
