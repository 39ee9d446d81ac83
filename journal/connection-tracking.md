# A flow's initiator is stored, not inferred

## The problem

Release 0.4.0 logged each flow's peer, ports and first sender, without addresses or an expiry. Where that log had a gap, the filter took a
datagram from a low port for a reply. [The journal argued](bugs/flow-direction-is-guessed.md) that whatever passed would be a valid reply.
Three black-box tests showed that this was wrong:

- After a crash of both agents, a one-way flow from port 5060 outlived its `complete` removal, although its receiver had never sent.
- A flow to a former client did the same without any fault.
- A restart reopened a flow that had expired up to 60 s earlier.

Six more known issues lost traffic or left dead connections open, because a restarted filter did not know which flows it had had.

## The design

**Without evidence, the first sender opens the flow,** as in conntrack. An expired record is no evidence. That alone removes the three leaks.
The rest of the design keeps the evidence, so that no allowed flow pays for the rule.

- **The table is the stored state.** `ConnectionTracker` evaluates no rule and selects no address. Its entries serialize whole, with
  addresses, TCP state and an expiry on the machine's monotonic clock. The file is a snapshot, and then one appended record for each change
  that a crash should not lose. A record is renewed when it lacks a third of its flow's remaining time, so it never outlasts the flow.
- **The table is restored against the stored view,** before the node catches up. Renumbers, removals and cut-offs that happened during the stop
  then act on it through the same code as on a running node. Connections on retired addresses now survive a restart.
- **A restored TCP entry holds no address until the kernel lists its socket** or the application sends.
- **Tickets replace a disk that fails.** The node sends the same records to each peer, under a MAC that only it can compute.
- **The tracker knows every connection that can exist.** It remembers the ends of established connections that it evicts or expires, and
  adopts the kernel's sockets at the start. So it can answer any other segment with a reset.
- **A restart notice makes the peer probe its idle connections,** which finds those whose application has gone.
- **A reset that a firewall drops is followed by `sock_diag`.** A `--tun` agent aborts the socket of each connection that the filter has ended.
  After a cut-off its own keepalives find those that the peer has reset, because no probe passes such a firewall.

## Options

| option | result |
|---|---|
| the first sender opens, with the old log | [tried for 0.4.0](bugs/flow-direction-is-guessed.md): it paused the streams whose record was lost |
| the table only at a clean stop, and a ticket each minute for every long flow | not built. It loses every flow when both ends crash, when the peer runs 0.4.0, or when the peer is unreachable at the start, and all three worked in 0.4.0. It also costs a metered link 1,440 datagrams a day for each flow |
| a direction bit from the peer, without a MAC | not built. A peer could claim that its packets are replies, and reach any port |
| a time of last use in each record | rejected for 0.4.0 as one write a minute for each flow. That is 29 bytes into the page cache, and it is what makes the expiry exact |
| the wall clock for the expiry | a step would reopen or end flows. The monotonic clock and the boot ID cannot step |
| a `FlowGone` message, after a lookup in the socket table and in conntrack | not built. The lookup is I/O for each unknown segment, and misses a routed container. A plain TCP reset says the same, and a peer of 0.4.0 understands it |
| a reset for every segment without an entry | [rejected before](bugs/server-keeps-forgotten-connection.md), because it ends evicted live connections. Remembering those removes the objection |

## What each part gains

The parts were built together, and none was measured with the others removed. Nearly all of these cases were expected failures in 0.4.0.

| part | tests |
|---|---|
| no inference from ports | `unrecorded_datagram_flow_follows_the_rule_of_its_first_sender`, `datagram_flow_follows_its_first_sender_after_a_reverse_flow_on_its_ports_has_expired` |
| stored expiry | `recently_expired_flow_stays_closed_after_a_restart` |
| stored addresses and equal ports | `an_unconnected_udp_socket_survives_a_restart_and_a_renumber`, `subscription_continues_between_equal_ports` |
| tickets | `unrecorded_subscription_continues_after_a_restart` |
| resets for unknown connections | `a_server_is_reset_after_a_long_cut_off`, `a_server_probes_a_client_that_has_forgotten_the_reset` |
| restart notice | `an_idle_connection_is_probed_after_its_peers_restart` |
| `sock_diag`, and keepalives after an outage | `an_untracked_connection_fails_behind_a_firewall_that_drops_new_ones`, and its twin for a cut-off |

## Cost

A UDP record has about 29 bytes and a TCP record about 55, against 10 before. A TCP connection writes two, and a UDP flow one a minute. None
is synced. A restart costs two datagrams for each peer, and two for each idle TCP connection. A peer of 0.4.0 ignores six notices.

A wrong guess: the agent was assumed to list the kernel's sockets before it forwards. Only its acknowledgements wait for the interface. Until
the list arrives, the filter now discards the segments of unknown connections instead of resetting them.

Another wrong guess: that the tracker can always know every connection. A standby gateway knows none of its device's, and would have reset
them. The node of a device now asks the peer. "I opened it" needs no proof, because the peer's own rule has to allow that. "You opened it" is
not enough for the peer's segments, so the gateway probes the device, whose answer confirms it.

That still left a guess. If the peer had no record either, or ran 0.4.0, the first segment's sender became the initiator. Between two devices of one
gateway, three streaming connections of three then outlived the `complete` removal of their rule. The gateway now resets such a connection at both ends.
Keeping it while both directions are allowed was not built: rules for single ports rarely allow that, and the removal of an unrelated rule would end it.

The segment that caused a query was first dropped. After an outage of 14 s, TCP's backoff then kept a connection silent for over 40 s, so the segment now
waits for the answer. A `--tun` node without records asks in the same way about a connection that has no listener, which it had taken for outbound.

Three guesses survived that change on a `--tun` node without records or conntrack. A connection on a listening port counted as inbound, although a
client can bind that port. A routed container's connection, which the kernel does not list, took its first sender for the initiator. With a peer of
0.4.0, every other connection counted as outbound. The node now asks in all three cases, and resets the connection if the peer cannot tell. The cost
is a reset where both ends have lost their records, which the listener used to bridge.

## Tests that required a guess

| removed test | replaced by |
|---|---|
| `paused_subscription_keeps_its_stream_when_only_its_own_rule_remains` | the opposite result, for the same packets, in `datagram_flow_follows_its_first_sender_after_a_reverse_flow_on_its_ports_has_expired` |
| the three `ports_decide_…` and `ports_still_decide_…` tests, and two cases of `datagram_flow_keeps_its_direction_when_its_server_sends_first_…` | `unrecorded_datagram_flow_follows_the_rule_of_its_first_sender`, and the ticket tests |
| `connection_without_a_listener_resumes_in_the_direction_that_is_allowed` | `resumed_connection_follows_the_rule_of_its_initiator`, `ticket_corrects_the_initiator_of_a_connection_whose_listener_has_closed` |
| `untracked_connection_without_a_listener_ends_with_its_rule_after_a_restart` | `unrecorded_connection_without_a_listener_follows_the_rule_of_its_initiator`, and its twin for a peer of 0.4.0 |
| `a_connection_on_retired_addresses_fails_after_a_restart` | `a_connection_on_retired_addresses_survives_a_restart_of_either_end`. Two tests of the old behavior now delete the file first |

## What no design can do

- **Equal ports.** A and B exchange datagrams between their ports 123, and only the rule for B to A remains. Once B has sent, A's datagrams
  pass as replies. The remaining rule alone passes that sequence, and so does conntrack. The expected failure for it is removed.
- **A flow without any record.** That takes a crash within 10 ms of its first packet, a deleted file, or a failed disk whose peer has
  restarted too or runs 0.4.0. A UDP stream under a one-way rule then waits for its client. A TCP connection on a
  machine without conntrack, waits until the peer has told its initiator. A peer of 0.4.0 cannot, so the connection is then reset.
- **The file of 0.4.0 has no expiry.** A flow that was idle at that upgrade can last up to 4 min longer, once.
