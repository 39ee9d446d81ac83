# `freight-field.toml` failed once rule changes queued by default

**Found by** a model developer, in three runs with new seeds. P1 to P6 passed, and the expectation `dead-pair` failed.

**Cause.** The scenario isolates a site until all changes are saved, and removes a flow inside that site. It relied on the earlier default
of `overlap`. With the queue, the change between the dead servers had not started, so it waited for neither.

**Fix.** The scenario sets `overlap`, and is otherwise unchanged. At 1,200 nodes with the leader paused in the rotation, it failed before and
passes after. Twelve other `freight-*` and `audit*` scenarios pass unchanged at a scale of 0.02.

On commits 09a9b1d and 183b266, with 20,000 nodes on 26 cores, and the leader paused for 30 s at the rotation's accept step, seeds 90201 to 90203 all pass.
Their longest gaps were 0.4, 0.9 and 1.0 s on 20 ms flows, and 1.5, 1.4 and 1.4 s on TCP.

**Cost.** None.
