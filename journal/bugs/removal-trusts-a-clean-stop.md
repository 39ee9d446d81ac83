# A removal was complete while the node's key still had access

**Found by** a model tester.

**Symptom.** After a clean stop, `node remove` was `complete`, and wireguard-go with the key from the node's disk reached a peer that had no controller.

**Cause.** A released lease was taken for the end of the key. The removal of an ephemeral node did the same with an expired lease.

**Fix.** From state version 7, every removal and replacement waits like a revocation. The simulation's oracle no longer exempts stopped nodes.

**Cost.** A removal stays `enforced` while a peer is offline, at most for that peer's lease, and rule changes warn of the pair. An offline peer of many ephemeral nodes keeps one
change open for each. A stopped gateway's removal waits for its clients' new files or `confirm-down`.

**Test.** `a_removal_waits_for_an_offline_peer_however_the_node_has_stopped`, and the model check without `Gate::StoppedNode`.
