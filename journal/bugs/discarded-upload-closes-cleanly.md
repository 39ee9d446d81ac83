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

**Cost.** A stream that is still in its sender's agent is lost, with a reset, if the sender has failed and the reader writes and shuts down
before it reads. As with plain TCP, a reader whose FIN crosses the agent's sees no reset.

**Still open.** `complete_stream_in_its_failed_senders_agent_survives_a_reader_that_writes_and_shuts_down` shows that loss, and is
expected to fail. The agent can withhold a FIN only on a kernel connection. Doing so on a mesh connection has not been tried, and would
not suffice: the reader's agent would take the stream for incomplete, and reset its reader after 5 s.

## The upload preceded the failure

**Found by** a model tester, after the first fix.

**Symptom.** A client wrote 50 KB while its server was unreachable. The connection then failed, and the client still read a plain end.

**Cause.** Only the bytes that the agent read after the failure counted as discarded.

**Fix.** So do those that the mesh peer has not acknowledged, and a chunk that the copy could not write.

**Test.** `reader_whose_upload_was_unacknowledged_at_the_failure_gets_the_stream_and_then_a_reset`.

**Cost.** The reader also gets that reset if only the acknowledgement was lost.

**Open.** A model tester restarted the server's agent while it held an acknowledged upload that the server had not read. The client read a plain end.
The guess that plain TCP does the same was wrong: a kernel resets that client, and so does release 0.3.0. No fix has been tried.
`upload_in_the_servers_agent_is_not_lost_with_a_clean_close` is expected to fail.
