# First contact took up to 7.4 s behind a stateful firewall without NAT

**Found by** a model tester, on release 0.5.0.

**Cause.** Such a node counts as directly reachable, and so keeps no relay's path open. A sender tried the relays in turn.

**Fix.** A node that a peer reports as silent sends a keepalive to its home relay, which tells the peer. First contact then takes 0.61 to 0.66 s on a LAN,
in 88 connections to idle nodes. Without that keepalive, the test measured 3.4 s.

**What remains.** The first 0.6 s pass before the sender reports the silence. Avoiding them needs a test with an unsolicited datagram, and constant keepalives.

**Test.** `first_contact_passes_a_stateful_firewall_without_nat`.
