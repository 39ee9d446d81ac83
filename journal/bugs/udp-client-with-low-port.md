# A UDP client with a low port was taken for the server

**Found by** a model tester, as a regression from [the fix for lost entries](udp-direction-after-lost-entry.md).

**Symptom.** A flow from port 5060 to port 47808 opened while both directions were allowed. Keeping only the server's direction did
not end it, and keeping only the client's blocked its replies. No node had restarted.

**Cause.** The filter judged by ports even where it had seen the first datagram: in a newly enrolled node's first 3 minutes, and
whenever a flow was revoked. It also took any earlier client of a service as evidence of a lost entry.

**Fix.** Ports decide only when an entry is created, and only if one can have been lost: for 3 minutes after a start from a stored
view, or if the history with that peer has both the service and the client's port. Once it has 64 client ports, any port matches.

**Tests.** `datagram_flow_from_a_low_port_follows_the_rule_of_its_first_sender`, which failed without the fix.

**Open.** Where an entry can have been lost, a low-port client's first datagram looks like a streaming server's next one. Never
blocking replies on such an entry would let that server's revoked clients through again, so it was not tried. Equal ports keep
their replies too. These tests are expected to fail:

- `datagram_flow_from_a_low_port_ends_with_its_rule_after_both_nodes_restart`
- `datagram_flow_from_a_low_port_keeps_its_replies_after_a_restart`
- `datagram_flow_between_equal_ports_ends_with_its_rule`

**Cost.** Up to 152 bytes for each peer's history. A node that enrolls again with an empty data directory follows the first sender.
