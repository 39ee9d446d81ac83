# An idle public node was unreachable after it lost UDP

**Found by** a model tester.

**Symptom.** UDP was blocked at a directly reachable node without traffic. A new flow to it started after 24 s, or over 40 s if the
node was metered.

**Cause.** Such a node sends no keepalives, and tests UDP every 30 s, or 600 s if metered. A silent peer caused a request for a
keepalive only if it published a relay.

**Fix.** After 0.4 s of silence from a peer that publishes no relay, up to four retry rounds send the request to every relay, because
any controller can have the peer's connection. Each later round asks one. The peer then tests UDP, however recent its last test was.
The flow now starts after 1.3 s.

An overloaded hub is silent too, and can lose the relay's answer. On TLS it would move all of its peers to a relay, so a directly
reachable node ignores the request within 0.4 s of a backlog in its socket.

**Failed attempts.** The first version took 2.5 s in the test network, because the peer's retry reached the relay while the node
still derived its frame key. The request now starts that derivation.

**Tests.** In `ceview-tunnel`, `an_idle_public_node_is_reachable_after_it_loses_udp` failed without the fix.
`leaves_of_an_absent_hub_ask_every_relay_only_at_first` and `a_hub_whose_socket_overflows_stays_on_udp_when_peers_report_it_as_silent`
bound the cost. `a_relay_at_a_loopback_address_delivers_from_any_address_of_its_machine` now disconnects its server's controller,
because it takes any datagram to the relay for an answer.

**Cost.** With three controllers, traffic for an absent public peer adds 64 frames of 60 bytes in its first minute, and one for each
later round. The first use of a relay costs a query and a key derivation at both ends. The peer pays a control message and a query for
at most two requests a second. An idle node pays nothing.

## A distant node

The fallback then took 1.2 s of timeouts and about eight round trips, so it exceeded 2 s from a round trip of about 100 ms. No timeout removes the round trips of TCP, TLS and the query.

Dialing after one unanswered query instead of two was tried. At a round trip of 150 ms, the test's gap fell only from 2.4 s to 2.0 s, and that
of a site without UDP stayed at 2.6 s. A link with 10% loss changed its route 184 times in an hour instead of 38, and
`a_lossy_link_and_an_offline_peer_cause_no_move_to_tls` failed. The change was not kept.

A model tester measured 2.8 to 3.8 s when the path MTU of a node on TLS shrank under one-way inbound traffic. The tunnel moves to another
relay, whose connection stalls too. The gap is 1.8 s on real processes without delay, and in the test network 1.9 s at a round trip of 40 ms and
3.3 s at 150 ms. Replacing a connection after three query intervals instead of five left 2.9 s, and was not kept.

That tester also saw 2.6 s when a metered node on TLS changed its address. In 64 such changes on real processes without delay, the
longest gap was 1.6 s.

**Fix.** The steps now overlap. Frames on the control connection were rejected by argument: they reach only one relay, none that is dedicated,
and would need a second path through proxies. A connection in advance would cost a descriptor for each node.

- A node whose traffic fails dials four round trips before the usual 0.6 s, but not before its first query is overdue. The dial comes with one
  more UDP query, whose answer ends it. So a move to TLS still needs three lost datagrams, which the earlier attempt had made two.
- A directly reachable node that is reported as silent, and has received no datagram for 0.4 s, does not wait for that first query.
- A sender that is 100 ms or more from its relay, and receives nothing, tests its route with a probe's first round instead of the second.
- The first query follows the TLS handshake without waiting for the relay's clock. That saves a real dial one round trip, which the test
  network had never charged. It was not measured.

| test network, round trip of 150 ms | before | the first two parts | also the third |
|---|---|---|---|
| new tunnel to the node that has lost UDP | 2.4 s | 1.80 s; 1.60 s behind NAT | the same |
| new tunnel from it | not measured | 1.85 s | the same |
| flow in progress to it | not measured | 1.96 s | the same |
| flow in progress from it | not measured | 2.00 s | 1.60 s |

The test network publishes endpoints without delay. The margins are small, and each further millisecond of round trip adds about six.

**The smaller MTU.** Two guesses changed nothing, and the gap stayed at 3.3 s: testing the other connections when a keepalive is overdue, and
giving a tunnel's check of its relay the timeouts of a keepalive. A trace showed that neither timer ever started. The sender's ping passed on the
second connection, which looked healthy and attracted the tunnel, and its first large packet stalled that one too. Now a stalled stream sends a
padded query on every connection, which the relay answers with the same padding, so they stall and are replaced together: 1.95 s. The end of
each transfer looks like a stall, so there is one test for 32 large packets. The first two changes stayed, for stalls of outbound traffic, where their gain was not measured.

**Tests.** `a_distant_node_is_reachable_in_time_after_it_loses_udp` and `an_inbound_flow_over_tls_survives_a_smaller_mtu_in_time`, which were expected
failures, and `a_distant_node_falls_back_in_time_whatever_its_role`.
