# A deadline cut off connected nodes while the controllers were slow

**Found by** a model tester, on release 0.5.0.

**Symptom.** Three controllers shared one busy CPU during a rotation of 40,000 nodes. A second rotation with a deadline of 10 s cut off
nodes that had no fault.

**Cause.** A node's silence ran from the emission of a generation to the commit of its answer. Only a replica that did not report
at all excused its nodes. One that kept committing small batches, while updates waited in its fan-out and offers in its batcher, did not.

**Fix.** A replica samples the wait in its dispatcher, fan-out, report queues and commits. Over 0.5 s it proposes `Command::QueueDelay`,
at most four times a second. The state keeps one time for each replica, from which its nodes' grace periods start. A node takes that time
along when it moves or goes offline. The tester's trigger depends on the machine's speed, so the tests are deterministic ones of each part.

**Cost.** None without a delay. Under overload, a deadline waits for a connected node that really is late. A silent node is still
closed by its replica, and cut off `grace` later. It needs state version 7.

**Not covered.** The wait of a node that has no session for its admission, and that of a session for a busy uplink thread.

**Tests.** `a_delay_in_the_queues_of_a_replica_counts_against_none_of_its_nodes`, `a_node_that_leaves_a_delayed_replica_gets_its_grace_period`,
`a_replica_reports_a_delay_only_while_items_wait_for_long`, `a_replica_reports_a_late_batch_and_a_delay_of_its_fan_out`,
`the_delay_is_that_of_a_waiting_mailbox`.

A model reviewer found that a follower which pauses for 0.8 s in each 4 s then postponed the cut-off of a node with a full disk without a bound. A node that has reported
a failure now gets no credit (`a_delay_of_a_replica_excuses_no_node_that_has_reported_a_failure`).
