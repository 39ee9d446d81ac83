# A refused node on a path with a small MTU never connected again

**Found by** a model tester, before the release of 0.6.0.

**Symptom.** After 25 s without a majority, a node behind an MTU of 576 without ICMP had no session 100 s after the controllers' return. One host for each
controller that held queued connections delayed a refused node by 20 to 41 s.

**Cause.** Every dial of a refused node waited in a controller's queue, until the node was served. The timeout of such a dial says nothing about the path,
so the node never asked for minimal segments. The queue has no limit for each source, unlike the handshake permits.

**Fix.** After two failures of queued dials, one dial bypasses the queue. If that is refused too, the node returns to the queue at once.

**Cost.** A long outage has three dials in place of two. Clients that keep the queue full can still delay a refused node by about 64 s.

**Tests.** `a_refused_node_falls_back_to_minimal_segments` and `every_third_dial_bypasses_a_full_queue_and_is_followed_by_no_delay`.
