# Relayed traffic stopped after a restart or a controller's move

**Found by** a model tester.

**Symptom.** A relayed node had no traffic after an offline start, and none for 29 s after a crash and a clock step. Moving a
controller cost two public nodes behind a firewall 2.7 s.

**Cause.** Only a `Welcome` gave a node a home, and only the home could use TLS. A relay took earlier timestamps from a new
address for replays. A tunnel to a peer that publishes no relay tried only its own, after 2 s.

**Fix.** Until the first `Welcome`, the standby takes the home's place. A relay answers an old timestamp with its newest one,
under the frame key, and the node continues from that. A relayed tunnel probes every relay.

**Tests.** `a_node_without_udp_has_traffic_after_a_start_without_a_controller`,
`a_node_that_restarts_at_a_new_address_with_an_earlier_clock_is_reachable_at_once` and
`nodes_that_publish_no_relay_fail_over_to_one_and_between_them` in `ceview-tunnel`, which failed without the fix.

**Cost.** The new frame type `0x8a`, which an agent of 0.3.0 counts as an invalid datagram.
