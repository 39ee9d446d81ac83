# A refused node on a path with a small MTU never connected again

**Found by** a model tester, before the release of 0.6.0.

**Symptom.** After 25 s without a majority, a node behind an MTU of 576 without ICMP had no session 100 s after the controllers' return. One host for each
controller that held queued connections delayed a refused node by 20 to 41 s.

**Cause.** Every dial of a refused node waited in a controller's queue, until the node was served. The timeout of such a dial says nothing about the path,
so the node never asked for minimal segments. The queue has no limit for each source, unlike the handshake permits.

**Fix.** After two failures of queued dials, one dial bypasses the queue. If that is refused too, the node returns to the queue at once.

**Cost.** A long outage has three dials in place of two. Clients that keep the queue full can still delay a refused node by about 64 s.

**Tests.** `a_refused_node_falls_back_to_minimal_segments` and `every_third_dial_bypasses_a_full_queue_and_is_followed_by_no_delay`.

## A limit for each source

One address could fill the queue, and its stalled handshakes could hold all 1,024 permits of the nodes that have had their turn. Both now have a reserve, of which a
source address gets one permit, as for the handshakes. The shared permits are unchanged, so a fleet behind few addresses returns as fast as before.

**Cost.** The queue can be a sixteenth longer, and 128 more handshakes can be pending. Clients on over 128 addresses, or on the node's own, can still delay it.

**Tests.** `one_source_leaves_room_in_the_queue_for_others` and `a_queued_node_waits_behind_no_stalled_handshake_of_another_source`.
