# A replacement during a renumber disconnected its peer's UDP socket

**Found by** a model tester.

**Symptom.** A connected UDP socket on a `--tun` node sent nothing more to its peer's old address after that peer was replaced.

**Cause.** The agent aborts the sockets of an old flow whose address has a new owner. A replacement has a new node ID, so it counted as one.

**Fix.** The agent remembers the removed peers of old flows. A node with the same name at the same address is no new owner.

**What remains.** A node that learns of the replacement from a snapshot has no earlier record, and can still abort the socket. That was read in the code.
A paused node that got its snapshot from a restore kept its socket, so remembering the names in advance had no failing test, and was not kept.

**Test.** `a_connected_udp_socket_reaches_the_replacement_of_its_peer_during_a_renumber`.
