# SIGTERM lost finished streams

**Found by** model testers.

**Symptom.** A stop lost an upload whose writer had finished, mostly without a warning: while the mesh handshake was pending, while the upload was
still arriving, after a pause of 1 s, and beyond 128 MiB in all. An upload of 30 to 34 MB to a half-closed reader ended cleanly for its writer.

**Cause.** The stopping agent guessed from timers and byte limits whether a remote writer had finished. Every such limit has a window, because reading
ahead lets the writer finish into the buffers of its own agent. The stop also ignored connections that were not spliced yet.

**Fix.**

- The writer's own agent decides. A stopping agent sends a notice on each connection, and both agents then run the same code (`splice/finish.rs`). Each
  reads ahead from its local writer, reports `Finished` or `Unfinished`, and in the second case resets or disarms that writer at once.
- One clock covers the stop, and runs only while no connection moves a byte. The wait for the old process of a reload, and systemd's timeout, follow it.
- A `--forward` client counts from its accept, and the stop accepts what the kernel has queued.
- A running peer reads ahead too, so a stalled reader no longer costs the stream.
- Each loss that a closed writer could miss is logged, also after an ordinary failure and in `deliver-streams`.

| option for the notice | result |
|---|---|
| no notice, and wait while data moves | not built. A connection with a heartbeat would hold the stop for ever |
| a tunnel or control message | not built. It would need flow identifiers across renumbers, and a path to the old process of a reload |
| a TCP option | not built. smoltcp neither builds nor parses unknown options |
| **the urgent pointer without URG** | chosen. Every TCP ignores it, and a value in the SYN tells which peers answer |

**Cost.** A stop can last as long as a finished stream needs on its link, and the listeners are closed meanwhile. It takes 5 s if a recently active peer
is silent. A peer's stop can make an agent hold 128 MiB, plus the rest of each finished local stream. A half-closed client no longer gets 0.5 s for a
response that its server has not begun.

A review then found [two silent losses](stop-mistakes-silence-for-idleness.md), whose fix changes these times.

**What remains.** All of these reset the reader and are logged.

- A kernel or an older agent cannot report its writer's state. Its stream is received while its segments are full, for 20 s and 24 MiB at most. With an
  older agent, the writer can still see a clean end.
- A local writer on another machine with a slow link was cut off after 0.5 s of pauses. That was [fixed later](stop-cuts-slow-local-upload.md).

**Tests.** In `applications.rs`: `an_upload_that_finishes_during_a_stop_is_delivered_or_reset` (was expected to fail),
`stop_delivers_finished_streams_that_have_no_mesh_connection_yet`, `stop_delivers_finished_uploads_whose_readers_are_stalled`,
`stop_after_a_reload_delivers_a_finished_upload`, `stop_waits_for_an_upload_whose_agent_pauses`, `stop_logs_a_lost_stream_whose_writer_has_closed` and
`stop_of_the_readers_agent_resets_an_endless_upload`.
