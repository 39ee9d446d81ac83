# A complete stream was discarded if its reader paused

**Found by** a model tester.

**Symptom.** After the fix for half-closed connections, an upload from a `--tun` node was cut off if its reader paused for 135 s.

**Cause.** Linux forgets a closed socket after 60 s, and answers the next keepalive with a reset. The copy passed that on before
the data.

**Fix.** A reset or timeout after the peer's FIN, with nothing unacknowledged, is passed on only once the local socket has
delivered the whole stream.

**Tests.** `complete_stream_waits_for_its_reader_after_a_reset`, which failed without the fix.

**Cost.** The agent polls such a socket every 200 ms.

## The reader wrote first, or the sender was cut off

**Found by** a model tester, as a regression against 0.3.0.

**Symptom.** `--expose` discarded a complete, acknowledged upload that its service had not read, if the service wrote first or the
sender was cut off. Writing the tests showed the same loss for a download, and at the stop of the reader's agent.

**Cause.** The first fix covered one case: a reset or timeout in CLOSE-WAIT with an empty send queue, on the mesh side. A kernel
connection never counted as complete, so its reset waited only 5 s. A refusal by the filter did not wait at all.

**Fix.** One rule for both sides of every connector: a stream whose FIN arrived before the failure is delivered whole, and its FIN is
acknowledged, before the other side is reset. The stack remembers the FIN. Linux reports such a reset as `EPIPE`, except when both ends
have sent a FIN. The agent then leaves the error pending, and the last read decides. Meanwhile it discards what the reader writes,
which would otherwise block a service that writes before it reads. A kernel that has the whole stream keeps it when the agent ends.

| option that lost | why |
|---|---|
| no timeout for any stream | an application that only writes would never learn of the failure |
| read the failed kernel socket to its end at once | up to 6 MB for each connection would move to the heap, which `tcp_mem` does not limit |

**Tests.** These failed without the fix: `complete_stream_survives_a_reader_that_writes_first`,
`complete_stream_in_its_senders_agent_survives_a_reset_by_the_sender`, `complete_stream_survives_the_cut_off_of_its_sender`,
`complete_stream_in_the_kernel_survives_the_stop_of_its_readers_agent` and `aborted_stream_ends_with_a_reset_after_its_data`. The
cut-off test passed at first, because its upload fitted into the kernel's buffers.

**Cost.** A reader that has not taken a complete stream learns of the failure only after reading it, or after writing 64 MiB, which
loses the rest of that stream. That includes a removal: what had arrived before it is still delivered. The reset after an incomplete
stream now also waits up to 5 s for data in the kernel's send buffer.

## Open with a reader's agent of 0.3.0

A model tester found that an upgraded agent passes on an abort that follows a complete response, which 0.3.0 did not. A reader's agent of 0.3.0 then
discards the unread part, with a reset. Suppressing that reset would leave half-closed connections open again, so no fix was tried.
`an_agent_of_the_previous_release_delivers_the_response_of_an_aborted_server` is expected to fail.

**The case with an agent of 0.3.0 no longer applies.** Programs of 0.3.0 are refused, and the expected failure is deleted (`../frozen-state-machine.md`).
