# A node with UDP only to its own site's relay was unreachable

**Found by** a model tester, after the fix in `nat-hidden-by-local-controller.md`.

**Symptom.** No datagram reached a server behind NAT whose site had a controller and passed none of the server's UDP. A server that
started during an outage of its uplink stayed unreachable for 46 s afterwards. A project test showed that such a node reached no
peer behind NAT either.

**Cause.** No remote relay answered, so the node published no relay. Peers then tried only their own relay. The node took the
remote relays for stopped, because its home answered over UDP.

**Fix.** After 3 s of silence from a peer that publishes no relay, each retry takes the next relay. A node that has found no NAT
dials a relay over TLS if traffic waits for it and it has never answered over UDP.

**Tests.** In `ceview-tunnel`, these failed without the fix: `a_node_that_only_the_relay_at_its_site_reaches_is_reachable`,
`a_node_that_starts_during_an_outage_of_its_site_is_reachable_afterwards` and
`a_node_with_udp_only_within_its_site_reaches_a_remote_relay_over_tls`. `traffic_for_an_absent_public_hub_takes_one_relay_in_each_round`
bounds the retries.

`site-without-udp.md` covers a peer that has no UDP to the site's relay.

**Cost.** A retry still takes one relay. A node with a silent peer pays a query and a key derivation for each further relay, and
loses a round on each stopped one. A new tunnel to such a server takes up to 6 s with three controllers.
