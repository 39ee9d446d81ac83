# Traffic stayed on a failed direct path

**Found by** a model tester.

**Symptom.** Two-way traffic stopped for 3.2 s when a direct path failed in one direction. A metered public node that only
answered needed 48 s to notice the loss of UDP.

**Cause.** A tunnel tried a relay for a public peer only after 2 s, and the peer's direct pings then kept the other end on the
direct path. A public node counted inbound packets only at its heartbeats.

**Fix.** A tunnel whose path has worked tries its relay after 0.7 s, and a ping confirms no path. A metered node tests UDP when an
inbound stream stalls. The first gap is now 1.2 s.

**Tests.** `nodes_that_publish_no_relay_fail_over_to_one_and_between_them` and
`a_metered_public_node_that_only_answers_notices_the_loss_of_udp` in `ceview-tunnel`, and
`two_way_traffic_leaves_a_direct_path_that_fails_in_one_direction`, which failed without the fix.

**Cost.** A silent public peer gets two or three more relayed pings. A metered public node pays for a pong and a query when a
stream ends.
