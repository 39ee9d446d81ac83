# A rule that was removed and restored reset only one end

**Found by** a model tester.

**Symptom.** A rule was removed and restored while a `--tun` client had no controller, or within 0.5 s while its server streamed. The server
was reset. The client only received, and kept a dead connection.

**Cause.** Each node resets only its own application. The client never evaluated the connection between the two changes.

**Fix.** The sweep after a change counts the rule edits and retags that concern each connection. From two on, it sends a TCP keepalive in the
application's name, unless the connection is busy or has received a FIN. A peer that has closed answers with a reset.

**Rejected.** A reset from the server when the rule returns would miss a client that is offline then.

**Test.** `an_end_that_skips_a_removal_probes_its_connection` in `ceview-tunnel`, which failed without the fix.

**Cost.** Two datagrams of 108 bytes for each such connection, and a handshake if its session has expired.

**Still open.** The keepalive is sent once. If it is lost, or the peer still lacks the restored rule, the connection stays open until its
application sends. `a_lost_probe_of_a_reset_connection_is_repeated` is expected to fail. Repeating it would need a timer for each flow.

A model tester found two more open cases, for which no fix was tried (`a_restored_rule_is_probed_*`). An unrelated edit 0.3 s earlier starts
the sweep's timer, so the sweep takes a streaming flow for an active one and skips it. And the peer's stateful firewall can drop the
keepalive, which its agent would have to answer.
