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

**Open.** A later rule, a retag, a range that is otherwise used up, an explicitly imported address or a machine's new network can still relate such a pair.
`a_later_rule_relates_no_node_in_a_local_subnet` is expected to fail.

**Second failed attempt,** in commit 3537f43. The controllers peered a `--tun` node with each node that it may dial in its subnets, except on the
addresses of its gateways, resolvers and controllers. That ended the clear text on real processes. But a peering hides the LAN host with that
address, and a model tester got each of these from the upgrade alone, with no dial:

| harm | could it be fixed |
|---|---|
| the peering's other end lost its resolver or gateway, or the controllers their majority | yes, by checking both ends |
| a controller's machine lost a node on its LAN, which went offline | only for known endpoints. A node with a new DHCP address could not report it |
| a machine lost its LAN's database to an offline node, whose move then waited for up to a day | no. Nothing tells which of the two hosts a program means |

That was no better than the bug, so it was undone. Refusing the rule change was not built: a carrier's subnet on one truck would block an ordinary
`policy apply`, and a machine that joins the subnet later would still leak.

**Settled** by [exclusions](../address-exclusions.md), which also lists what remains.
