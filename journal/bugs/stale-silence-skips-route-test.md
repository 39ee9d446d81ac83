# A relay's answer from before a fault suppressed its test

**Found by** a model tester.

**Symptom.** A one-way flow resumed after 8 s, when its public receiver's site had stopped passing UDP. It paused for 8 to 15 s if the relay
at that site was the sender's standby.

**Cause.** A retry queried a relay only if that had been silent since the first unanswered packet. The last packet before a pause is never
answered, so any keepalive answer during the pause counted. Without a pause, so did one in the half second before the fault. The same
stale time lengthened the interval between the tests of the node's own route, up to 30 s.

**Fix.** The first retry requires a frame since the probe began, and later ones a frame since the first retry. The interval between the
node's own tests counts at most 1 s of silence before the first retry. On real processes, the longest gap of nine flows fell from 11.7 s to 0.8 s.

**Test.** `a_one_way_flow_resumes_although_the_site_of_its_receiver_has_lost_udp` in `ceview-tunnel`, which failed without the fix.

**Cost.** An unanswered probe can add one query to each relay, which is 180 bytes with its answer over IPv4. An idle node pays nothing.
