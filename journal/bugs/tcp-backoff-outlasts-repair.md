# TCP paused for over 2 s although the path was repaired in 1.3 s

**Found by** a model tester.

**Symptom.** A node lost UDP, and its peer was 60 ms away. A connection paused for 2.3 s.

**Cause.** The kernel retransmitted after 0.26, 0.52 and 1.04 s, all before the fallback to TLS, and next after 2.08 s.

**Fix.** While a tunnel probes, the node keeps a copy of each TCP segment that carries data, a SYN or a FIN. If the probe needed another path or several rounds, the copies pass
the filter again and are sent. A faster fallback lost, because it only moves the round-trip times at which the backoff outlasts it.

**Cost.** Up to 128 segments for each probing peer, for 3 s, from the budget of the other queues. They are duplicates if the peer was only slow.

**Test.** `segment_that_was_lost_in_an_outage_is_repeated_if_it_is_still_allowed`.
