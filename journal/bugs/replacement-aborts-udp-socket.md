# A replacement during a renumber disconnected its peer's UDP socket

**Found by** a model tester.

**Symptom.** A connected UDP socket on a `--tun` node sent nothing more to its peer's old address after that peer was replaced.

**Cause.** The agent aborts the sockets of an old flow whose address has a new owner. A replacement has a new node ID, so it counted as one.

**Fix.** The agent remembers the removed peers of old flows. A node with the same name at the same address is no new owner.

At first the agent did that only for an update. It now also takes the removed peers from a snapshot of the same recovery epoch.
A paused node that got its snapshot from a restore kept its socket without that.

**Tests.** `a_connected_udp_socket_reaches_the_replacement_of_its_peer_during_a_renumber` and `a_connected_udp_socket_reaches_a_replacement_that_its_node_learns_from_a_snapshot`.
