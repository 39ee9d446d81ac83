# The answer to a late ping moved an agent of 0.3.0 to a slow path

**Found by** a model tester, after the fix in `late-datagrams-displace-relay.md`.

**Symptom.** A relayed tunnel between the two releases had a direct path behind a queue of 5 s. A flow from the agent of 0.3.0 paused
for 6 to 18 s.

**Cause.** That release takes a `LatePong` for a keepalive, and any direct message but a ping moves it off a relay.

**Fix.** A peer that publishes no capability of 0.4.0 gets a `LatePong` only within 1 s of a relayed ping that followed a relayed packet
to it by under 0.5 s. Such a ping means that the packets do not arrive, so the slow path is the better one. On real processes, the flows
then stayed on the relay.

**Rejected.** Never answering such a peer would restore the gap of 14 to 23 s when a relay fails in one direction.

**Test.** `a_late_ping_of_an_earlier_release_is_answered_only_if_the_relay_fails` in `ceview-tunnel`, which failed without the fix.

**Cost.** 16 bytes for each tunnel, and no packets. An agent of 0.3.0 still follows late packets, and answers a late ping with a plain pong.
