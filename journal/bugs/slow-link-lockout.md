# A slow link ended relayed traffic, and every dial

**Found by** a model tester.

**Symptom.** A download that delayed a 256 kbit/s link by 3 s stopped a gateway's relayed traffic for good. With a round trip over
2.5 s, no node connected.

**Cause.** The receiver discarded every frame that was 2 s late, for 5 s, although the queue was outside the connection. The
missing answers then closed the connection. Each new dial exceeded a fixed timeout.

**Fix.** Late frames are discarded only if a current one follows within 250 ms. A silent connection stays in use until its
successor has opened, and any frame cancels that dial. One timed-out TCP handshake continues in the background for up to 8 s, and
its duration sets the next timeout. A longer fixed timeout would delay the return from each outage. The download now causes gaps
of up to 5.7 s, where 0.3.0 had 5.7 to 7.3 s.

**Tests.** `frames_that_a_stalled_connection_held_are_discarded_in_both_directions` in `ceview-proto`, which failed without the
fix. `connect_timer.rs` has a unit test.

**Cost.** A few more SYNs in an outage.
