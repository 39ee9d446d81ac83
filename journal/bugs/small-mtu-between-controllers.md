# A leader behind a small MTU committed nothing, and was never replaced

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** The leader's link dropped packets over 1,400 bytes without an ICMP error. After one large entry nothing committed, and every lease expired.

**Cause.** Heartbeats are small and have their own connection, so no follower campaigned. The stream of entries reconnected with the same segment size.

**Fix.** Connections between controllers use segments that fit an MTU of 1,280, as those of nodes do. A transfer of the leadership would not work,
because no successor has the log.

**Test.** `segments_between_controllers_fit_an_mtu_of_1280`, which failed without the fix.

**Cost.** About 1% more bytes on Ethernet, and more packets on a link with jumbo frames.

**Still open.** A smaller MTU without ICMP has the same effect. Nodes fall back to 536 bytes after a stall. That was not built for controllers, whose
connections also stall in every pause of a peer, and would then keep the small segments. The expected failure is
`stalled_controllers_fall_back_to_minimal_segments`.
