# One peer's fragments could take the queue of all peers

**Found by** a model tester, by reading.

**Symptom.** None was seen. A test showed that a 30,000-byte fragment without a first fragment is queued.

**Cause.** A peer may queue 128 such fragments. At 65,000 bytes each, which only a modified agent sends, that is nearly all of the
node's 8 MiB.

**Fix.** Only fragments within the MTU wait, so a peer holds at most 160 KiB.

**Tests.** `orphan_fragment_above_the_mtu_is_not_queued`, whose assertion failed without the fix.

**Cost.** None.
