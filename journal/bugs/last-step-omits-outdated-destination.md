# The last step of a stage ended a connection despite `--max-ended 0`

**Found by** a model tester, on real processes.

**Symptom.** A destination was advanced while it had no controller, and so kept accepting a removed flow. `change advance --all --max-ended 0` then reported no connection,
and reset one. `change abort --dry-run` did the same after a missed revert.

**Cause.** The impact took each destination to be on its assigned version. It covered only the destinations that the step moves, and dropped a source's record of a
flow that the assigned version refuses. But the last step takes the rule from the sources too.

**Fix.** A node that has not acknowledged a step, or that resyncs, counts as accepting both versions. The last step covers those destinations too.

**Cost.** A source's refused attempts count as connections while their destination lacks a step. The start of the stage is such a step, so that also holds for a
destination that was offline before it and never advanced. Leaving out those destinations would hide real connections: after `change start`, one that has missed an
earlier removal accepts the added flow without an advance.

**Test.** `the_last_step_counts_the_connections_to_a_destination_that_has_missed_its_own`.
