# `--expose` lost a response that came before its connect had returned

**Found by** a model tester. Release 0.3.0 has it too.

**Symptom.** A service sent a banner, shut down and aborted just after its accept. Of 1,200 clients, 21 got no byte, or a refusal.

**Cause.** tokio's `connect` takes the socket's pending error, so a connection that was established and reset before the task ran counted as refused.

**Fix.** The agent peeks instead, which reports that error only if neither data nor a FIN preceded it.

**Test.** `response_survives_a_reset_before_the_agent_has_seen_the_connection_open`, which failed without the fix.

**Cost.** None.
