# A UDP client with a low port was taken for the server

**Found by** a model tester, as a regression from [the fix for lost entries](udp-direction-after-lost-entry.md).

**Symptom.** A flow from port 5060 to port 47808 opened while both directions were allowed. Keeping only the server's direction did
not end it, and keeping only the client's blocked its replies. No node had restarted.

**Cause.** The filter judged by ports even where it had seen the first datagram: in a newly enrolled node's first 3 minutes, and
whenever a flow was revoked. It also took any earlier client of a service as evidence of a lost entry.

**Fix.** Ports decide only when an entry is created, and only if one can have been lost: for 3 minutes after a start from a stored
view, or if the history with that peer has both the service and the client's port. Once it has 64 client ports, any port matches.

**Tests.** `datagram_flow_from_a_low_port_follows_the_rule_of_its_first_sender`, which failed without the fix.

**Later.** Where an entry could have been lost, such a client still looked like a streaming server. A
[record of each flow's first sender](flow-direction-is-guessed.md) has replaced the list of client ports.

**Cost.** Up to 152 bytes for each peer's history. A node that enrolls again with an empty data directory follows the first sender.
