# Late datagrams on a direct path displaced a working relay

**Found by** a model tester.

**Symptom.** A direct path carried 1.6 kbit/s behind a queue of 5 s. The tunnel moved to a relay, and back with each datagram that
left the queue. A TCP connection paused for up to 10 s.

**Cause.** A relayed tunnel took any direct message but a ping as proof of a direct path, whatever its age. It also answered late
pings, and their pongs moved the peer.

**Fix.** A message is late if one with a higher counter arrived 250 to 500 ms earlier. While a tunnel is relayed, a late direct
message is delivered, but changes no path and ends no probe. A late ping gets a `LatePong`, which counts as late too. An end whose
probe has needed a second round accepts both. A late message does not keep a tunnel on a direct path. The longest pause is now 1.3 s.

**Failed attempts.** The first version answered no late ping. A model tester then cut a relay in one direction, beside a direct path that
was 0.6 s slower: the tunnel ignored that path for 14 to 23 s. Lateness shows only that the relay works inbound, so the end that gets no
answer has to decide. That gap is now 3.0 s at a round trip of 1.2 s, as in release 0.3.0.

**Rejected.** Requiring the highest counter would keep a busy tunnel from a direct path that is a millisecond slower than its relay.
Requiring it only of packets would leave the pongs.

**Tests.** `late_datagrams_on_a_direct_path_do_not_displace_a_working_relay` in `ceview-tunnel` failed without the fix, and
`a_slow_direct_path_replaces_a_relay_that_fails_in_one_direction` with the first version.

**Cost.** 32 bytes for each session. A busy tunnel stays relayed if its direct path is 250 ms slower than the relay.
`late-pong-moves-earlier-release.md` covers agents of 0.3.0.
