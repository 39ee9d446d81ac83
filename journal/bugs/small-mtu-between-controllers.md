# A leader behind a small MTU committed nothing, and was never replaced

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** The leader's link dropped packets over 1,400 bytes without an ICMP error. After one large entry nothing committed, and every lease expired.

**Cause.** Heartbeats are small and have their own connection, so no follower campaigned. The stream of entries reconnected with the same segment size.

**Fix.** Connections between controllers use segments that fit an MTU of 1,280, as those of nodes do. A transfer of the leadership would not work,
because no successor has the log.

**Test.** `segments_between_controllers_fit_an_mtu_of_1280`, which failed without the fix.

**Cost.** About 1% more bytes on Ethernet, and more packets on a link with jumbo frames.

**A smaller MTU.** Under 1,280 and without ICMP, the effect was the same. Nodes fall back to 536 bytes after a stall, but connections between controllers
also stall in every pause of a peer, and would then keep the small segments. So after a timeout a controller dials with both sizes, and pads the hello
with full segments to 2 KiB. It takes the small ones only if the full ones have not passed in twice the time, or 200 ms more.

That costs a second handshake for each connection until full segments pass again, and one added field. The tests are
`a_large_entry_is_saved_after_the_link_has_begun_to_drop_full_segments`, and `stalled_controllers_fall_back_to_minimal_segments`, which was an expected failure.
