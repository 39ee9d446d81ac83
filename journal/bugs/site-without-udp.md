# A node was unreachable if its site's relay had no UDP either

**Found by** a project test, after the fix in `site-relay-only.md`.

**Symptom.** A peer behind NAT could not start a tunnel to a node whose site passes no UDP for it or its controller.

**Cause.** A node behind NAT whose home answered over UDP dialed no other relay over TLS.

**Fix.** Every node dials a relay that traffic needs and that has left a query unanswered for 1.5 s, or 0.5 s for a peer that
publishes no relay. Unanswered payloads cause such a query every 30 s.

**Tests.** `a_node_is_reachable_although_the_relay_at_its_site_has_no_udp_either` in `ceview-tunnel`, which was an expected failure.

**Failed attempts.** With 1.5 s for every peer, the tunnel took 7.7 s.

**Cost.** Dials to a stopped relay while traffic waits for it, and one query in 30 s to each relay of a silent peer.

## A site that stops passing UDP

**Symptom.** A tunnel in use paused for up to 7.5 s.

**Cause.** The dial waited for 1.5 s and then for the query's next round. A relay that the tunnel did not use got no query.

**Fix.** A retry round queries the tunnel's relay and the peer's home, unless they were heard since the peer went silent. From the
second round on, when failing over has not helped, a query that has been open for 0.5 s takes TLS at once. The gap is now 1.7 s or less
at a round trip of 40 ms.

**Failed attempts.** Two versions that queried every relay sooner sent 140 and 120 queries in
`leaves_of_an_absent_hub_test_their_relay_at_growing_intervals`, which is over its limit.

**Tests.** `a_node_stays_reachable_when_its_site_stops_passing_udp`, which was an expected failure, and
`an_idle_node_is_reachable_after_its_site_stops_passing_udp`. `a_silent_relay_is_not_dialed_by_nodes_that_have_another_path` shows that
the loss of a controller causes no dials by nodes whose tunnels fail over.

**Cost.** One query to the home of a silent peer.

## The same at a public node

**Found by** a model tester, after that fix.

**Symptom.** A tunnel to a public node whose home was at its site paused for 10 to 37 s.

**Cause.** The node's test of UDP passed, so it published no relay, and the sender had no home to query. Its frames for the site's relay
went over UDP until the link's next test.

**Fix.** For a peer that publishes no relay, a probe queries every relay that has not been heard, and its first rounds ping through all of
them. Payloads wait for a query that has been unanswered for a round. A handshake starts these queries after 3 s, because its first
retries more likely wait for an overloaded hub. In the test network, a tunnel in use pauses for 1.6 s, and a new one takes 5.7 s.
On real processes, 11 of 12 flows paused for 1.3 s, and one whose sender also had its home at that site for 2.2 s.

**Failed attempts.** The query to the standby took `leaves_of_an_absent_hub_test_their_relay_at_growing_intervals` over its limit. While a
peer stays silent, the interval between the tests of the home relay now triples instead of doubling.

**Tests.** `a_public_node_stays_reachable_when_its_site_stops_passing_udp`, which failed without the fix.

**Cost.** With three controllers, 306 datagrams instead of 290 in the first minute of traffic for an absent public peer.

## A new tunnel to or from such a site

**Symptom.** First contact took 5.7 s.

**Cause.** A handshake queried the relays only after 3 s, and then took one in each round. A change of either end's endpoints, which the
fallback itself can cause, restarted that wait.

**Fix.** The second retry queries the relays, and the next two also go through each relay that has not answered over UDP. A change of
endpoints keeps the time of the silence. First contact now takes under 2 s at a round trip of 40 ms.

**Tests.** `a_new_tunnel_reaches_a_site_without_udp_in_time` and `a_new_tunnel_leaves_a_site_with_nat_and_without_udp_in_time`.

**Cost.** A handshake that is unanswered for 0.6 s, instead of 3 s, causes one query to each other relay: 180 bytes with its answer.

## Only the node lacks UDP beyond its site

**Symptom.** If the site's relay answers over UDP, nothing shows a peer which relay to take, and first contact took up to 6 s.

**Failed attempt.** Sending those retries through every relay would double the initiations that an overloaded hub receives in those rounds.

**Cause.** The node had asked every relay for its address, and took their silence for the absence of a NAT.

**Fix.** A node publishes its home relay once most relays have left that query unanswered over UDP for 1.7 s, and until half have answered.

**Tests.** `a_node_behind_an_undetected_nat_is_reachable_in_time`, which failed without the fix, and
`a_public_node_publishes_its_relay_only_while_most_relays_have_not_answered`.

**Cost.** Such a node sends the keepalives of one behind NAT: 60 bytes a second, or every 12.5 s if metered. So does a public node that starts
while most controllers are down, until a query finds them again.

**Regression,** found by rereading the change. A starting hub whose socket overflowed could lose the answers, and published its relay. A query that
overlaps a backlog now shows nothing: `a_hub_whose_socket_overflows_at_its_start_publishes_no_relay`. A model tester found that one backlog
then hid a filter for good. A round that is sent after the last backlog now counts (`a_filter_of_udp_is_detected_once_the_socket_backlog_has_ended`, which failed before).

## A filter that begins later

**Symptom.** First contact still took up to 6 s if the filter began after the node's queries, if its socket had a backlog during each round, or if half
the relays were at its site.

**Options.** Repeating the queries costs every idle public node bytes, and still leaves their interval. Publishing the relay whenever a peer reports the node
would make every slow hub do so. Both try to detect the firewall, and the sender only has to learn one relay that works.

**Fix.** A node that is asked for a keepalive sends it once its home has answered. That relay sends an empty delivery to the peers that had asked, up to 32,
and each repeats its initiation or ping there. The delivery can be forged, so it counts once in a retry round. First contact takes 0.88 s.

**Cost.** Nothing for an idle node. A slow hub without a socket backlog gets up to 32 more initiations for each request, of which there are two a second for each relay.

**Tests.** `a_node_is_reachable_in_time_after_its_udp_is_limited_to_one_relay`, which was an expected failure, and
`forged_reports_of_a_keepalive_cause_one_initiation_in_a_round`.
