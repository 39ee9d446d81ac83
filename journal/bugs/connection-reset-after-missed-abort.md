# A connection from a peer that had missed an abort was reset

**Found by** a model tester.

**Symptom.** The peer had connections from one port to both addresses of a server. The second reset the first.

**Cause.** The server no longer has the aborted address, so its application sees both connections on the address in use, with the
same ports.

**Fix.** The later connection gets another source port at the server, from 1,024 on. Keeping the address until the peer has
acknowledged was rejected: every offline gateway would hold every abort.

**Tests.** `connections_from_a_peer_that_missed_an_abort_can_share_their_ports`, which failed without the fix. It replaces a test
that expected the reset.

**Cost.** The service sees a source port that its client does not have. Each peer can have 64 such connections.
