# A reset precedes the retransmission of a complete stream

**Found by** a model, in an earlier review.

**Symptom.** An application writes a stream, shuts down and aborts. The mesh loses a segment, but delivers the FIN. The reader writes and shuts down, and gets a truncated stream and a reset.

**Cause.** The sender's agent has discarded the reader's bytes, and its own FIN has left. It resets at once, because no reset can follow the exchange of FINs.

**Fix.** A proxied stream sends its FIN across the mesh only once its data is acknowledged. Until then a reset can replace the FIN, so it need not precede a
retransmission. Two things bound the cost:

- The FIN does not wait once the peer's stream has been read to its end, because nothing can be discarded then. That covers the response to a half-closed request.
- The stack repeats one byte behind the data. A peer acknowledges that at once, instead of after its delay of 10 ms (smoltcp) or at least 40 ms (Linux).

Streams of the Rust API are unchanged, unless they call `delay_fin`.

| rejected | why |
|---|---|
| delay the reset until the data is acknowledged | tried: the reader gets every byte and then a clean end, which hides the loss of its own bytes |
| send the FIN at once, and omit it from retransmissions | not built. Linux keeps a FIN that arrives early. With smoltcp, a FIN that had arrived would lose the reset that reports the loss |

**Cost.** One round trip before the end of a stream, and up to three short packets. The data is not delayed. A failure within that round trip resets a stream that would have been complete.
These are the times from a write of 1,000 bytes and its shutdown to the reader's end of stream, in virtual time, at a round trip of 50 ms and with 500 seeds for each lossy link:

| link | before: median, p90, p99 | after |
|---|---|---|
| no loss | 25 ms | 75 ms |
| no loss, and the reader has shut down | 25 ms | 25 ms |
| 5% loss | 25, 213, 585 ms | 75, 200, 575 ms |
| 5% loss, and up to 5 ms of jitter | 230, 355, 639 ms | 92, 230, 587 ms |

The last row probably gains because a FIN can no longer overtake its data, which makes smoltcp drop it. `cargo test -p ceview-stack --test tcp delayed_fin -- --nocapture` prints the figures.

**Tests.** `stream_with_a_lost_segment_survives_a_reader_that_writes_after_the_abort`, which was an expected failure, and the two tests `delayed_fin_costs_one_round_trip_…`.
