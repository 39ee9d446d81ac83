# A stop took silence for an idle writer

**Found by** a model tester, in the review of [the stop notice](stop-loses-finished-streams.md).

**Symptom.** Two losses without an error or a log line. A local writer wrote and closed while its stopping agent waited for the peer. And a remote
writer had finished before the stop, but its first bytes were delayed by 1 s of packet loss, by a paused agent or by congestion.

**Cause.** The agent judged a local writer once, and then discarded its later data without a report. It took a connection without inbound data for
idle, at once or after 250 ms, and counted the waits for a retransmission as pauses of the writer.

**Fix.**

- Just before it resets a local socket or hands it over, the agent checks whether data or a FIN has arrived since its verdict, and logs the loss.
  So does `deliver-streams`. The stream is not delivered, because the peer already has the notice `Unfinished`, which is final.
- Only the peer ends the wait. An agent does so with its notice. Any other peer gets keepalives, whose answers carry its next sequence number and so
  show whether anything is in flight. Two such answers, 0.5 s apart and without a backlog between them, confirm a pause.
- A notice or a keepalive on an accepted connection that had sent nothing advertised a zero window, which delayed the peer's first data. It now
  advertises the empty buffer. The test of the probe found this.
- A peer that has not answered when the stop stalls is always logged.

**Cost.** A stop with an idle connection takes 0.5 s more if the peer is a kernel, and 1 s more if it is an older agent, because both limit the rate of
their answers. It takes 5 s, and logs a warning, if the peer of any connection is silent.

**What remains.** A writer whose data has not reached its agent's kernel at the reset, and that closes without reading, is not logged. Any TCP server has that limit.

**Tests.** `stream_that_ends_while_a_stop_waits_for_the_peer_is_delivered_or_logged`, `stop_waits_for_a_first_message_whose_agent_pauses`,
`idle_connection_ends_only_once_its_peer_has_confirmed_a_pause`, `backlog_restarts_a_pause_until_a_later_drain_disproves_it` and
`answer_to_a_probe_confirms_a_drain_only_without_data_in_flight`.
