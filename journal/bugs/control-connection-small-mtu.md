# The control connection hung on a path with an MTU of 576

**Found by** a model tester.

**Symptom.** Without ICMP errors, a node never enrolled.

**Cause.** Both ends used segments of 1,220 bytes, and Linux probes a path's MTU only if a sysctl says so.

**Fix.** After a handshake has timed out, or a connection and its successor have both stalled, dials over IPv4 ask for 536 bytes
for 10 min. Relay connections always do, because a tunnel cannot wait for a stall. A proxy's uplink keeps full segments, and its
nodes connect directly if those do not pass.

**Tests.** `a_path_that_drops_full_segments_carries_generations_and_relayed_traffic` in `system_underlays`, which failed without
the fix.

**Cost.** By arithmetic, bulk traffic over a TLS relay takes 2.3 times the packets and 5% more bytes. A node on such a path
connects 2 s later. A model tester uploaded 800 kbit/s of datagrams over a TLS relay, with 1% loss, a round trip of 100 ms and
CUBIC. Of 4,000 datagrams, 2,156 and 2,392 arrived, against 3,733 and 3,864 in release 0.3.0. Without loss, all arrived in both.
