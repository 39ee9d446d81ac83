# A stop cut a finished upload that crossed a slow link to its own agent

**Found by** a model tester, in the review of [the stop notice](stop-loses-finished-streams.md).

**Symptom.** A client on another machine wrote and closed. Its agent got SIGTERM while the data still crossed their link, and the server got a part and a reset. If the
agent's socket was empty at that moment, nothing was logged.

**Cause.** The agent took 20 ms without data for an idle writer, and 0.5 s of pauses in all for one that still writes. Neither says anything about a link.

**Fix.** `splice/input_progress.rs` reads the kernel's counters.

- A TCP sends full segments while it has a backlog. If the bytes since the last poll are a multiple of the segment length, the stream is awaited until it has not moved for 5 s.
  Segments behind a lost one add no bytes, so they count as a backlog too.
- Off loopback, a writer is idle only after two answers to keepalives, without data between them. An answer queues behind the data in flight.
- Every other verdict is logged, and so is that one if the writer has sent within 5 s.
- A `--forward` client on another machine is kept until its mesh connection exists, also without data. The first fix missed that, and its test failed in 1 of 8 runs.
- The agent passes a slow stream on while it reads, and after 1 s also receives. Otherwise the peer's stop would see nothing move.

| option | objection |
|---|---|
| wait while any data moves | a heartbeat would hold the stop for ever |
| read the writer's state with `sock_diag` | exact, but only on the agent's own machine. It would have passed the test and not fixed the bug |
| send the writer a byte, which a closed socket answers with a reset | that reset discards the upload |

**Cost.** A stop takes 1 to 2 s with a connection from another machine, and 5 s if that sends short messages or its last segment was full by chance. An endless upload at the
rate of its link holds the stop for 8 MiB.

**What remains.** A first message after 5 s of silence is lost without a log line if its retransmission takes longer than two answered keepalives. Any TCP server has that limit.

A link that delivers nothing for 5 s loses the upload, which is logged.

**Tests.** `stop_of_either_agent_delivers_a_finished_upload_from_a_slow_link` has a real link of 60 kbit/s. The expected failure `stop_delivers_a_finished_upload_from_a_slow_local_link`
paced a socket at 1,000 bytes a second, which I took for a segment each second. The kernel sends bursts of 10 kB, so that link was silent for 10 s. The test now paces at 20 kB/s, and
`stop_delivers_or_logs_a_finished_upload_whose_local_link_stalls` keeps the old rate. That one accepts a logged loss, so the old assertion stays as the expected failure
`stop_delivers_a_finished_upload_after_a_stall_of_its_local_link`.
