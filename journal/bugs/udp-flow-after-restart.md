# A restart of the agent ended allowed UDP flows

**Found by** a model tester, on real processes, in two finds. Release 0.3.0 has both.

| how it showed | cause | fix | test, which failed before |
|---|---|---|---|
| under a one-way rule, a subscriber got no datagram after either agent's restart, until it sent again | the recorded origin counted only if both directions were allowed | it also counts for a flow that was open at a stop of under 3 min | `replies_under_a_one_way_rule_continue_after_a_short_restart` |
| a retirement between a restart and the next datagram disconnected a UDP socket | only TCP connections got their entries back, and only an entry holds an address | a connected UDP socket with such a flow gets one too | `a_connected_udp_socket_survives_a_restart_and_a_renumber` (root) |

**Cost.** A restart renews such a flow's timeout of 3 min.

**Open.**

- A stream without a record, as after a restart from 0.3.0, waits until its client sends (`unrecorded_subscription_continues_after_a_restart`).
  Its datagrams equal those that no rule allows, so no filter can pass them. The same holds once a stop has exceeded the flow's timeout.
- The flow of an unconnected socket holds no address between a restart and its next datagram
  (`an_unconnected_udp_socket_survives_a_restart_and_a_renumber`). The origin log would have to store addresses, which was not tried.
- A flow between equal ports has no record either, as a model tester found (`unrecorded_subscription_continues_between_equal_ports`). No fix was tried.
- The fix caused a smaller bug, which two model testers found. An expired flow's record stays open until the next sweep, for up to 60 s. If both agents
  restart then, its replies pass again while its rule exists (`recently_expired_flow_stays_closed_after_a_restart`). A sweep at the stop was not tried.

**Settled** by the [stored connection-tracking table](../connection-tracking.md), which also lists what remains.
