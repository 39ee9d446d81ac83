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

## One keepalive was not enough

Model testers found three cases in which the connection still stayed open.

| how it showed | fix | test, which failed before |
|---|---|---|
| the keepalive was lost, or the peer still lacked the restored rule | the flow is marked until the peer's next segment. One timer for each peer repeats the keepalives after 1 s, 2 s and so on, up to 10 min | `a_lost_probe_of_a_reset_connection_is_repeated` |
| an unrelated edit had started the sweep's timer, so a streaming flow looked busy | a busy flow is marked too, and only skips a round | `a_restored_rule_is_probed_just_after_another_edit` |
| the peer's stateful firewall dropped it | a filter that has reset its application answers the second segment itself. The first passes, because the application may have ignored that reset | `a_restored_rule_is_probed_through_a_firewall` |

The keepalive also announced a window of 0, which a peer that has missed the last segment would accept, and each one lowered the recorded
sequence number. It now carries the application's last window, and leaves the entry unchanged, so the entry's expiry ends the probing
(`keepalives_repeat_the_last_numbers_and_window_until_an_answer_or_the_expiry`).

**Cost.** A connection whose peer never answers gets about 150 keepalives in 24 h, most with a handshake.

**Still open.** A filter forgets a reset connection after 10 min, or 2 min after the rule's return. A server that learns of both changes
even later gets no answer, because the client's filter drops a segment without a flow. So does a client, if the server's firewall drops it.
`a_server_probes_a_client_that_has_forgotten_the_reset` is expected to fail. A reset for every such segment would end live connections
whose entry was evicted. Passing those that the flow log knows was not tried.

**Settled** by the [stored connection-tracking table](../connection-tracking.md), which also lists what remains.
