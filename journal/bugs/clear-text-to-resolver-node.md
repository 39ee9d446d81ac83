# A node that is the machine's resolver got clear text

A model tester found it on release 0.3.0. All traffic for that node left by the uplink before their first peering, and after its revocation.

**Cause.** A resolver stayed outside the tunnel unless it was a peer, and so no packet ever requested the peering.

**Fix.** The agent requests it, and stores that the resolver is a node until it leaves `resolv.conf`. Treating every resolver in the range as
a node would strand a machine whose real one is there. In a range that an uplink shares, only a current peer counts, so that moving
the peer frees the carrier's resolver.

**Second fix.** Packets still left until the first answer, and for a node that no rule relates to this one. A resolver now leaves the
tunnel only once a controller says that it is no node, or once it answers a DNS query from the agent's UDP socket. Without that probe, a real
resolver with an unrelated node's address would be lost. `a_resolver_that_is_an_unrelated_node_gets_no_clear_text` failed before.

**Cost.** A node learns whether an address that it reports as a resolver is assigned. A real resolver in the range waits for one round trip.

**Third fix.** A model tester broke the second in two ways. An uplink that redirects port 53 answered the probe for a node, so each probe
now also goes to the range's network address, whose answer voids the other. Behind such an uplink, a real resolver in the range waits for a
controller, or 10 s if only it can name one. And a real resolver at a retired address was stored as a node, which locked the machine out
after a restart; a probe now decides there too. `answer_through_a_dns_redirect_is_no_evidence` and
`real_resolver_at_a_retired_address_leaves_the_tunnel` failed before.

**Fourth fix.** The agent's own request made a peer of a related node that had a real resolver's address. That ended the machine's DNS, and
locked it out at its next restart. The request now follows the first probe by 0.5 s, and is omitted once the resolver has answered. A former
peer that answers on the uplink leaves the tunnel while the agent has to resolve a controller.
`agent_makes_no_peer_of_a_node_with_the_address_of_a_real_resolver` and
`former_peer_leaves_the_tunnel_only_if_it_answers_and_a_controller_must_be_resolved` failed before. A resolver in the range costs two probes a
minute. If the two nodes become peers for another reason, the peer still wins, and the machine loses that resolver while it has a controller.

**Fifth fix.** A model tester showed that an outage of 2 s at the start lost that probe, and that a peer in the stored view still locked the
machine out. The delay now starts when the node has a controller, and is 5 s for a resolver that was outside the tunnel. A stopped node prefers a
resolver that answers to a peer, until it has a controller. `outage_at_the_start_makes_no_peer_of_a_real_resolver` and
`real_resolver_precedes_a_peer_only_while_the_node_is_stopped` failed before. The fourth fix had also let one answer count for ever, so a
machine that left that network sent clear text to the node. An answer now expires after 10 s of unanswered probes, which start up to
60 s later (`one_answer_does_not_keep_a_resolver_outside_the_tunnel`).

A third tester found that the 5 s also applied to a node in a new range, which leaked for 3 s after a renumber; that has 0.5 s again
(`node_in_a_new_range_is_requested_after_one_probe`).

**What remains.** An outage of a real resolver voids its answer too. A related node with that address then becomes a peer, and the machine
loses the resolver (`real_resolver_survives_its_outage`, expected to fail). Release 0.3.0 kept it, and sent clear text instead. Letting a
later answer displace a peer would let any LAN divert that peer's traffic. Every fix here traded one case for another, because two hosts have
one address.

**Sixth fix.** Under state version 5, an enrollment or import now skips every resolver that a node has reported. A node is also told at once
when another gets such an address by a reservation or a renumber, and at each connection; that took up to 60 s.
`automatic_address_is_no_reported_resolver`, `node_is_told_when_its_resolver_enrolls` and
`node_is_told_when_another_moves_to_the_address_of_its_resolver` failed before. Each entry with enrollments visits every `--tun` node's report twice.

That does not remove the cause. A machine can join a network whose resolver has an address that is already assigned, and a renumber keeps host
offsets. A model tester showed that one lost probe in such a renumber acts like an outage. Refusing that plan was not built: it would also refuse a
mesh whose machines list the new address of a DNS node ahead of time. And a node without a controller cannot learn that its resolver has enrolled
(`resolver_that_enrolled_while_the_agent_was_down_gets_no_clear_text`, expected to fail).

**Seventh fix.** A silent resolver can be a node, or a real one that needs TLS, so a node that had reached no named controller for 10 s
tried it. It did so even if a controller had called it a node, or another resolver worked. And every exemption covered all ports, although only
DNS needs it. Now:

- No resolver is tried while the controllers' names resolve.
- The firewall lets only ports 53 and 853 out to a silent resolver that is tried, or not yet identified. Otherwise, one with a node's address gets
  nothing unless it answers probes. Dropping, unlike tunneling, requests no peering, so an outage does not lose a real resolver sooner than before.
- A new address or gateway of the machine causes a probe at once.
- A controller also identifies a resolver when a node reports it. One that answered was otherwise unidentified until the next connection.

The tests are `unidentified_resolver_gets_only_dns_and_only_if_lookups_fail`, `exempt_resolver_that_is_a_node_gets_packets_only_if_it_answers`,
`queries_for_a_node_stop_when_the_machine_leaves_the_network_of_the_real_resolver`, `node_is_told_when_it_reports_a_resolver_that_is_a_node`
and, on real processes, `a_silent_resolver_gets_only_dns_until_a_controller_identifies_it`.

Two more parts, in commit 955910c, were undone after a model tester had broken them:

| attempt | what it broke |
|---|---|
| never try a resolver that a controller has called a node | behind a DNS redirect, the agent never found a controller whose address had changed (`node_whose_lookups_fail_tries_a_resolver_with_the_address_of_a_node`) |
| only DNS for a resolver that answers and has a node's address | a renumber gave an unrelated node that address, which ended the machine's connections to the real server. `a_real_resolver_with_the_address_of_a_node_gets_only_dns` is now expected to fail. A restriction for related nodes only was not tried |

After the first undo, a model tester found that a subnet which contains the whole range lifted the limit to DNS, although it is not outside the
tunnel. It no longer does: `only_a_subnet_inside_the_range_lifts_the_restriction_of_a_resolver` failed before. Only nftables enforces that limit, so
after a flush a resolver that is tried gets all ports until the agent repairs its table. Routing rules for each port were not tried.

## What no agent can tell

In each row, two machines have the same disk and receive the same packets, so any decision is wrong for one of them.

| expected failure | the other machine | what closing the leak does to it |
|---|---|---|
| `silent_resolver_stays_inside_the_tunnel_while_named_controllers_are_unreachable` | its real resolver needs TLS | it never finds a controller. A controller's verdict does not help: it says that a node has the address, not that no resolver has |
| `resolver_that_enrolled_while_the_agent_was_down_gets_no_clear_text` | its resolver is still the real one | it has no DNS whenever its agent is down, since only rules that were installed beforehand act then |
| `a_real_resolver_with_the_address_of_a_node_gets_only_dns` | its program sends the same packet, and means the real server | it loses that server's other services, as the undone attempt showed. Restricting only related nodes does the same under an allow-all rule |
| `resolver_returns_to_the_tunnel_when_the_real_one_is_gone`: the resolver goes, and the uplink stays | its resolver is still there | any query may be the first after the loss, so it could send none. More probes only shorten the minute |

`real_resolver_survives_its_outage` is the mirror image of the last row: during the outage, the inputs are those of a resolver that has gone for good.
An application's query before the first probe's answer also makes that peering, in 15 of 15 runs with a query every 0.1 ms. Dropping such
queries until the agent's own request was not tried.

**Test.** `a_resolver_that_is_a_node_is_reached_without_a_peering_and_stays_closed_after_its_revocation`.

**Settled** by [exclusions](../address-exclusions.md), which also lists what remains.
