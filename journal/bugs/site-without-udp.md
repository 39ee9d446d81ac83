# A node was unreachable if its site's relay had no UDP either

**Found by** a project test, after the fix in `site-relay-only.md`.

**Symptom.** A peer behind NAT could not start a tunnel to a node whose site passes no UDP for it or its controller.

**Cause.** A node behind NAT whose home answered over UDP dialed no other relay over TLS.

**Fix.** Every node dials a relay that traffic needs and that has left a query unanswered for 1.5 s, or 0.5 s for a peer that
publishes no relay. Unanswered payloads cause such a query every 30 s.

**Tests.** `a_node_is_reachable_although_the_relay_at_its_site_has_no_udp_either` in `ceview-tunnel`, which was an expected failure.

**Failed attempts.** With 1.5 s for every peer, the tunnel took 7.7 s.

**Still open.** A tunnel in use pauses for 7.5 s when the site stops passing UDP, so
`a_node_stays_reachable_when_its_site_stops_passing_udp` is expected to fail. Two versions that queried sooner passed it, but
sent 140 and 120 queries in `leaves_of_an_absent_hub_test_their_relay_at_growing_intervals`, which is over its limit.

**Cost.** Dials to a stopped relay while traffic waits for it, and one query in 30 s to each relay of a silent peer.
