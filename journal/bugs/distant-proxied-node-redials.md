# A distant node behind a proxy kept redialing

**Found by** a model tester, on real processes. A metered node of release 0.3.0 did not do it.

**Symptom.** With a round trip of 2.4 s, a proxied node made over 30 TCP dials in each 30 s, about 42 MB a day.

**Cause.** Each answer missed the 2 s that a proxy gets, so the node dialed the controllers. The answer then cancelled that dial before it could finish.

**Fix.** From the third late answer in a row, the dial continues. The node becomes direct, and avoids the proxy for twice as long each time.

**Test.** `a_node_whose_round_trip_exceeds_the_timeout_of_a_proxy_leaves_it`, which counted 267 dials in 10 min without the fix.

**Cost.** Such a node gets no benefit from a proxy, and still tries it. On real processes each attempt cost about 15 dials and 16 KB: three in the first
90 s, and three more in the next 7 min.
