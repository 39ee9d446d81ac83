# `wait_until_acknowledged` confirmed a lost FIN, and blocked a writer

**Found by** a model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| After the peer's half-close, it returned `Ok` for a FIN that was answered with a reset, and `wait_for_error` hung | Every end of LAST-ACK counted as clean | A reset or a timeout in that state is an error | `unacknowledged_fin_after_the_peers_fin_is_an_error` |
| A call in one task made another task's write hang | Both used smoltcp's single waker for sending | The connection keeps its own list of these waiters | `tasks_that_wait_for_acknowledgement_block_neither_a_writer_nor_each_other` |

**Cost.** If the last acknowledgement is lost and the peer has forgotten the connection, a delivered FIN is reported as a reset.
