# A lossy peer evicted another peer's fragments

**Found by** a model tester.

**Symptom.** Large datagrams on a slow link without loss were lost while another peer lost 10% of its packets.

**Cause.** All peers shared 64 incomplete datagrams, and the oldest was dropped.

**Fix.** Each source has its own 64. Above 8 MiB in total, only the sources with more than an equal share lose datagrams.

**Tests.** `incomplete_datagrams_of_other_peers_evict_no_fragment` in `ceview-stack`, which failed without the fix.

**Cost.** Reassembly holds up to 8 MiB instead of 4.
