# A reset precedes the retransmission of a complete stream

**Found by** a model, in an earlier review. **Open.**

**Symptom.** An application writes a stream, shuts down and aborts. The mesh loses a segment, but delivers the FIN. The reader writes and shuts down, and gets a truncated stream and a reset.

**Cause.** The sender's agent has discarded the reader's bytes, and its own FIN has left. It resets at once, because no reset can follow the exchange of FINs.

| attempt | result |
|---|---|
| delay the reset until the data is acknowledged | The reader gets every byte and then a clean end, which hides the loss of its own bytes. That is worse |
| send a FIN across the mesh only once the data before it is acknowledged | The test passes, and so did one run of the 65 tests of `applications.rs` |

Both were undone. By argument, the second delays the end of every stream by up to a round trip, and a failure in that time resets a stream that is complete today.
That cost was not measured, and neither were reloads and lossy links.

**Test.** `stream_with_a_lost_segment_survives_a_reader_that_writes_after_the_abort` is expected to fail.
