# A UDP forward to a name reached another node

**Found by** a model tester.

**Symptom.** After the server's peering had ended, the datagrams went to the node that had its retired address.

**Cause.** The forward resolves once for each client, and the end of a peering was reported only for TCP. The next datagram opened
a flow to the address's owner. A flow also expired while its node had no lease, although its application went on sending.

**Fix.** Every flow is told that it has ended, and a forward then resolves again. The data plane refuses the datagrams of an ended
flow on a retired address until they pause for 3 minutes, which covers those in flight and `--tun`. Datagrams that the node cannot
send keep their flow.

**Tests.** `forward_resolves_its_name_again_after_its_peering_has_ended`,
`flow_whose_peering_has_ended_does_not_reach_the_next_owner` and `flow_that_sends_while_its_node_has_no_lease_keeps_its_peer`,
which failed without the fix. A first version of the first did not wait for the peering to end, and passed.

**Cost.** One more lookup for each outbound packet, in a table that is usually empty.
