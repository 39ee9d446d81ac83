# `--tun` dropped packets that exceeded its buffers

A model tester found it on release 0.3.0. A raised MTU lost every large packet, and an MSS of 256 stalled a bulk stream.

**Cause.** The reader has 128 buffers of 1,280 bytes, and the kernel was not held to either number.

**Fix.** The agent sets `gso_max_segs`, and repairs it and the MTU with the rest of the interface.

**Test.** `a_raised_mtu_or_segment_limit_is_lowered_again`.
