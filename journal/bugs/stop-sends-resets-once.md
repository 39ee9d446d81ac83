# A clean stop loses some of its resets

**Found by** a model tester. Release 0.3.0 has it too.

**Symptom.** A userspace agent with 300 idle connections stopped, on a link of 2 Mbit/s. About 107 of its `--tun` clients were reset. Without
UDP, 832 of 1,000 were. A client that only reads stays connected.

**Cause.** The resets left once, in one burst, and nothing acknowledges them.

**Fix.** After the burst, the stack repeats each reset in up to 80 batches, 10 ms apart. The burst stays, so that a fast link loses no time.

**Tests.** `a_stopping_stack_repeats_its_reset` and `resets_of_a_stopping_stack_pass_a_link_that_truncates_bursts` failed without the fix.

**Cost.** A stop takes 10 ms longer for each open connection, up to 0.8 s, and sends one more packet for each.

**A regression.** A model tester found that the longer stop refused a quarter of the connects around a restart. A stopping stack now drops a SYN, whose
retransmission reaches the next process. `stack_opens_no_connection_after_it_has_reset_all` expected the refusal, and now expects no answer.

**Still open.** A `--tun` application that only reads stays connected if both resets are lost, as when the link cannot carry them all in 0.8 s, or if the
agent crashes. Plain TCP does the same. A complete fix would have the peers probe their connections after the restart. It was not tried, because a
peer cannot tell a restart from a session's renewal without a new message. `an_idle_connection_is_probed_after_its_peers_restart` is expected to fail.

**Settled** by the [stored connection-tracking table](../connection-tracking.md), which also lists what remains.
