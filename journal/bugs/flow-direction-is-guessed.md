# A forgotten flow's direction was guessed

**Found by** model testers, as what remained of the fixes for [TCP](resumed-connection-direction.md) and [UDP](udp-client-with-low-port.md).

**Symptom.** After a restart, and with both directions allowed at first, a UDP flow from a low port or a TCP connection whose listener
had closed outlived its rule. Such a UDP flow also lost its replies when the other direction's rule was removed.

**Cause.** Only the flow's entry said which end had opened it. Without the entry, ports and listeners decided.

**Fix.** The data plane logs each flow's peer, ports and first sender, and the agent appends that log to `NAME.flows`. A revoked UDP
flow also stays without replies across a restart, which had reopened it.

| option that lost | why |
|---|---|
| ask the peer | both ends restart in an upgrade, and a packet would wait for the answer |
| conntrack | its table would limit all of the machine's connections, and it forgets UDP after 2 min |
| `nodes.redb` | each new flow would cause an fsync, ahead of acknowledgements |
| a mapped file | a full or hung disk would stop the packet path |

**Tests.** Three tests that were expected to fail now pass: `datagram_flow_from_a_low_port_ends_with_its_rule_after_both_nodes_restart`,
`datagram_flow_from_a_low_port_keeps_its_replies_after_a_restart` and `untracked_connection_without_a_listener_ends_with_its_rule_after_a_restart`.
`an_accepted_connection_keeps_its_direction_after_a_restart` kills a real agent.

**Cost.** About 10 bytes on disk for each new flow, without an fsync. A busy node keeps about 2 MB of records in memory and 1 MB on disk, and
more in proportion to its open flows. It visits all flows once for each 50,000 new ones, or less often. The lab's emulated nodes keep no file.

## What no filter can tell

**A flow without a record.** Release 0.3.0 stored none, a crash loses the newest, and a full or read-only disk takes none. After both ends have restarted so, a
datagram from port 5060 to port 47808 is a client's first or a streaming server's next. Both nodes have the same state and see the
same packets in either case, so any decision is wrong for one of them. Ports still decide, in favor of the streaming server.
`unrecorded_datagram_flow_from_a_low_port_ends_with_its_rule` is expected to fail.

**Equal ports.** A and B exchange datagrams between their ports 123, A first, and then only the rule for B to A stays. B sends, and
then A does. If B's datagram answers an old query and A's is a new query, A's is forbidden. If B's is a query and A's is its
answer, as between NTP peers, both rule sets allow it. The headers and their order are the same. The filter passes it, because the new
rules alone pass that sequence too, so P2 holds for the packets. Blocking it would break P3 for as long as B keeps asking.
`datagram_flow_between_equal_ports_ends_with_its_rule`, which is expected to fail, and
`symmetric_peer_keeps_its_answers_when_only_its_own_rule_remains` send the same packets.

**Attempts.** Each opposite decision was built. It made its expected failure pass, and stopped traffic that both rule sets allow:

| change | tests that then failed |
|---|---|
| no replies on a revoked flow with equal ports | `symmetric_peer_keeps_its_answers_when_only_its_own_rule_remains` |
| the first sender opens a flow without a record | `ports_decide_for_a_flow_whose_record_a_crash_has_lost` and three more |
| the first sender opens a flow [to its former client](flow-record-outlives-flow.md) | `paused_subscription_keeps_its_stream_when_only_its_own_rule_remains` and one more |

Sockets do not tell either: in each pair of cases, both programs can use one bound, unconnected socket. Only the payload's meaning
differs. In every case the datagrams that pass are those that the remaining rule would admit as replies.

**Settled** by the [stored connection-tracking table](../connection-tracking.md), which also lists what remains.
