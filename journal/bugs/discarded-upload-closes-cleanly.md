# A connector discarded an upload and then closed cleanly

**Found by** a model tester, as a regression of [the fix for complete streams](complete-stream-discarded.md).

**Symptom.** A mesh connection failed while a complete response waited for its reader. That client wrote 30 MB, shut down, and read
the response to a plain end. No call failed, and the server got nothing.

**Cause.** The reset came after the response's FIN. Once both ends have sent a FIN, a kernel neither sends nor reports a reset.

**Fix.** The agent gives the kernel a FIN only when the data before it has been sent. If a discarded stream ends before that, the agent
withholds the FIN, so the reader gets every byte and then a reset. If the FIN is already queued, or the reader is across the mesh, the
reset comes at once. Resetting at once in every case would have lost the complete response.

**Test.** `reader_whose_whole_upload_was_discarded_gets_the_stream_and_then_a_reset`. The helper `send_complete_stream` waited for
FIN-WAIT in the agent's socket. It now waits until the kernel holds every byte.

**Cost.** Until the last fix below, a stream that was still in its failed sender's agent was lost, with a reset, if the reader wrote and shut down
before it read. As with plain TCP, a reader whose FIN crosses the agent's sees no reset.

## The upload preceded the failure

**Found by** a model tester, after the first fix.

**Symptom.** A client wrote 50 KB while its server was unreachable. The connection then failed, and the client still read a plain end.

**Cause.** Only the bytes that the agent read after the failure counted as discarded.

**Fix.** So do those that the mesh peer has not acknowledged, and a chunk that the copy could not write.

**Test.** `reader_whose_upload_was_unacknowledged_at_the_failure_gets_the_stream_and_then_a_reset`.

**Cost.** The reader also gets that reset if only the acknowledgement was lost.

## One rule for every case

**Found by** a model tester, as a regression against 0.3.0.

**Symptom.** The server's agent restarted while it held an acknowledged upload that the server had not read. The client then shut down, and read a
plain end. The guess that plain TCP does the same was wrong: a kernel resets that client.

**Cause.** An acknowledgement from an agent counted as delivery.

**The invariant.** Lost bytes are not followed by a clean end. A reader gets a FIN only after every byte. An application that has written anything to a
connection that fails does not complete the exchange of FINs. In the table, the survivor is the application at the end that did not fail.

| what fails | the stream to the survivor | the survivor | it gets |
|---|---|---|---|
| the other application, its agent or the path | complete | has not shut down | every byte, a FIN, a reset |
| the same | complete | wrote nothing, and shuts down | every byte, a FIN |
| the same | complete, in the survivor's agent | wrote at any time, and shuts down | every byte, a reset (**fixed** for acknowledged input) |
| the other application | complete, in that application's agent | writes after the failure, and shuts down | every byte, a reset (**fixed**, unless the FIN has left and a segment is lost) |
| the same | the same | wrote only before it, and shuts down | every byte, a FIN (**open** if that application had not read) |
| the other application, its agent or the path | incomplete | had shut down | what has arrived, a reset (**now** without a timeout) |
| the same | incomplete | had not | what it reads in 5 s, a reset |
| a removal or cut-off | incomplete | any | a reset at once |
| the survivor's agent | not all in the kernel | any | a reset at once |
| the survivor's agent | all in the kernel | any | every byte, a FIN (**open** if that agent held input) |
| the other application or its agent, after both FINs crossed the mesh | complete | had shut down | every byte, a FIN (**open** if that agent held input) |

**Fix.** Any earlier input counts as lost. The userspace stack, like the agent's kernel socket, gets a FIN only when the data before it has been sent, so
either side can withhold it. The reader's agent cannot tell such a stream from a truncated one. But the timeout of 5 s serves only an application
that is blocked in a write, so it no longer applies to one that has shut down.

**Tests.** These failed without the fix: `upload_in_the_servers_agent_is_not_lost_with_a_clean_close`,
`complete_stream_in_its_failed_senders_agent_survives_a_reader_that_writes_and_shuts_down` and
`reader_that_wrote_before_its_sender_aborted_gets_the_stream_and_then_a_reset`.

**Cost.** A client that shuts down after a failure gets a reset after the whole response even if the server had read its request. A FIN is always a
packet of its own. A half-closed reader that never reads keeps its failed connection until it closes. A reader's agent of 0.3.0 does not wait.

**A failed attempt.** At first, earlier input also counted as lost when the other application had failed. A model tester showed that this reset ordinary
exchanges with a server that reads, responds and aborts. At 3% loss it truncated 24 of 400 responses, and 12 of 400 clients hung, because a reset is not
retransmitted. That part was undone (`response_to_a_delivered_request_ends_with_a_fin_although_its_sender_aborted`). A reset does not tell whether
its sender had read, so `upload_loss_is_reported_after_an_abort_by_the_server` is expected to fail.

**Still open.** In the last two rows the upload's reader gets a reset, but its writer does not, as when a host fails with acknowledged data in its kernel.

- After both FINs, TCP has no connection that could carry a reset. Delaying the response's FIN until the upload has been read would stall a client
  that reads to the end before the server reads. `upload_loss_is_reported_after_both_ends_have_shut_down` is expected to fail.
- When a process ends, its kernel either sends the queued data and a FIN, or discards them with a reset, as it did for 0.3.0. That reset would lose the
  [complete stream](complete-stream-discarded.md) of a sender that may have closed already, which is the same loss in the other direction.
  `upload_loss_is_reported_after_the_stop_of_the_clients_agent` is expected to fail.

**Settled** for a stop: the agent now [delivers the upload](../agent-stop.md). The abort by a server remains.
