# Minimal segments slowed relay connections under loss

**Found by** a model tester, after the fix in `control-connection-small-mtu.md`.

**Symptom.** At 1% loss and a round trip of 100 ms, an upload over a TLS relay carried 40% less than in release 0.3.0.

**Cause.** Every relay connection over IPv4 used segments of 536 bytes.

**Fix.** A node sends a full-size frame with its handshake, and the relay returns it. If that takes 300 ms more than two round trips,
a dial with 536 bytes competes. The successor of a stalled connection always uses 536 bytes. The rate was not measured again.

**Tests.** `relay_connections_use_full_segments_until_the_path_drops_them` and
`relayed_traffic_passes_a_path_that_drops_full_segments_in_one_direction` in `system_underlays`.

**Cost.** About 2.6 kB for each dial. The first dial over a small path, or to an earlier release, takes 300 ms and three round trips
more. A path that shrank to 576 under an open connection paused TCP for 3.0 s.
