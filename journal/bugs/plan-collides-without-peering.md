# A renumber gave a related node the address of a `--tun` node's gateway

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** The two had not peered. Connections to that node then left unencrypted, and the gateway answered them.

**Cause.** The plan was compared only with existing peerings. The kernel routes such a packet itself, so the agent never asks for one.

**Fix.** From state version 5, the check covers each pair that the current rules relate. It evaluates the rules once for each pair of classes.

**Test.** `a_collision_with_a_related_node_is_refused_without_a_peering`.

**Cost.** More plans need `--map`. A mesh with a `--tun` node checks the endpoints of all nodes.

**Second fix.** Another model tester got the same result from an enrollment after the renumber, and from a rule that was queued at its check. The
check now includes the queued rules. An automatic address avoids the subnets, gateways and endpoints of `--tun` nodes, unless no other is
free: excluding them would let one node's report stop every enrollment. The tests are `a_collision_under_a_queued_rule_is_refused` and
`a_new_node_gets_an_address_in_a_local_subnet_only_if_there_is_no_other`.

**Failed attempt.** That prefers a quarantined address, and a model tester got a removed node's at once. With the opposite order, the next
tester got a `--tun` node's gateway address, and clear text to the router. That is worse, so it was undone, and
`an_unused_address_in_a_local_subnet_precedes_a_quarantined_one` is expected to fail. Avoiding only the subnets of related nodes is untried.

**Third fix.** A later rule, a retag, an import or a machine's new network could still relate such a pair. Under state version 5, the entry
that does so now also peers a `--tun` node with each node that it may dial in its subnets, and that peering is never dropped as idle. This
protects agents of 0.3.0 too. Refusing the rule change lost: a carrier's subnet on one truck would block an ordinary `policy apply`.

`a_later_rule_relates_no_node_in_a_local_subnet` failed before. The other tests have `subnet_peering` in their names, and
`a_node_in_a_local_subnet_is_reached_by_the_tunnel_once_a_rule_allows_it` runs real processes.

**Cost.** The machine loses a LAN host that has such a node's address, at once instead of at their first peering. Under an allow-all rule, that can
be most of a LAN, from the upgrade on. The peerings count in every gate. Each entry that enrolls or changes relations visits every `--tun` node's report.

With this fix, an unused address in a subnet would cost a LAN host instead of clear text. That is still no better than a quarantined address, so the order stays.

## What remains

| case | why |
|---|---|
| the node has the address of the machine's gateway (`a_related_node_with_the_address_of_the_gateway_is_peered`) | in two network namespaces, a host route for the gateway ended the machine's ARP replies to it under `rp_filter=1`. The machine could lose its uplink, and then not learn of a move |
| it has that of the machine itself, its resolver or a controller | the peering could likewise end the control connection, or the controllers' majority |
| the subnet has over 1,024 assigned addresses, or smaller subnets already give 12,000 pairs, related or not (`related_nodes_in_a_subnet_with_over_1024_nodes_are_peered`) | 1,000 machines on a subnet with 40,000 nodes would need 40 million peerings |
| the machine joins the subnet while it has no controller | its view has no address of a node that is not a peer |
