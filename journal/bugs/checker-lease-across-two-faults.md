# The checker reported a false P4 after two adjacent faults

A model tester ran two partitions 1 ms apart on release 0.3.0. The node's lease ended in the first, and a rotation started in the second.

**Cause.** The checker bounds a missed switch by the faults that can have cut the node off, and counted only those that overlap the last one.

**Fix.** An earlier fault counts too while the node is recovering from it, unless the node has got an update in between.

**Test.** `scenarios/faults/lease-across-two-partitions.toml`. `snapshot_that_retires_a_key_which_a_peer_needs_fails` still finds a real violation.
