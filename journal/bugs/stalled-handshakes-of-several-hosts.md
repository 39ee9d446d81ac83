# Four hosts that stalled their handshakes delayed each lease by 5 to 15 s

**Found by** a model tester, on release 0.5.0.

**Cause.** One address got three quarters of the permits, so two could take all, and kept them for the 5 s of the timeout.

**Fix.** A quarter of the permits is reserved, and an address holds at most one of those. The rest is shared.

**Rejected.** Releasing a permit while its client is silent would let handshakes start faster than admissions are decided, which is what
collapsed in `../reconnect-collapse.md`.

**Cost.** A few NATs together get about 384 concurrent handshakes instead of 512. It takes 129 stalling addresses to block the others.
A node that shares its address with a stalling host still competes with it.

**Test.** `stalled_handshakes_of_several_sources_leave_permits_for_others`.
