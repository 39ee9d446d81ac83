# A reset precedes the retransmission of a complete stream

**Found by** a model, in an earlier review. **Open.**

**Symptom.** An application writes a stream, shuts down and aborts. The mesh loses a segment, but delivers the FIN. The reader writes and shuts down, and gets a truncated stream and a reset.

**Cause.** The sender's agent has discarded the reader's bytes, and its own FIN has left. It resets at once, because no reset can follow the exchange of FINs.

| attempt | result |
|---|---|
| delay the reset until the data is acknowledged | The reader gets every byte and then a clean end, which hides the loss of its own bytes. That is worse |
| send a FIN across the mesh only once the data before it is acknowledged (commit a59c359f) | The test passes, and the end of a stream comes one round trip later: 75 ms instead of 25 ms at a round trip of 50 ms. But it breaks plain use, as follows |

A model reviewer found that the delay changes who closes first. A client that knows the length of a response closes before the server's FIN arrives, and so gets the TIME-WAIT state: 60 of 60
connections, against none before. Above about 470 connections a second to one port, a kernel client runs out of ports. At a round trip of 4 ms, 7,061 connects failed after 28,778 had succeeded,
whereas the earlier build served all 44,800.

That is worse than this bug, which takes three coincidences and ends in a reset, so both attempts were undone. Delaying the FIN only after a retransmission or a large transfer would leave the bug for a short stream whose first
segment is lost.

**Test.** `stream_with_a_lost_segment_survives_a_reader_that_writes_after_the_abort` is expected to fail.
