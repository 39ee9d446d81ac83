# After a restore, datagrams for a lost node reached another node

**Found by** a model tester.

**Symptom.** A UDP forward delivered to a node with another name and address.

**Cause.** The restored cluster gave the ID of the lost node to a new one. The sender took that for one peer with a new
address, and kept its flows.

**Fix.** Across epochs, a peer whose name and keys both differ is another node: its flows and tunnel end. Suspended flows
get the same check.

**Tests.** `flow_reaches_no_node_that_gets_the_id_of_its_peer_after_a_restore` in `ceview-tunnel`.

**Cost.** The connections to a node that the lost history both renamed and rotated can be reset. The address of a lost node
is not quarantined, because the cluster does not know it.
