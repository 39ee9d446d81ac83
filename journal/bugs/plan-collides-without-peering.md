# A renumber gave a related node the address of a `--tun` node's gateway

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** The two had not peered. Connections to that node then left unencrypted, and the gateway answered them.

**Cause.** The plan was compared only with existing peerings. The kernel routes such a packet itself, so the agent never asks for one.

**Fix.** From state version 5, the check covers each pair that the current rules relate. It evaluates the rules once for each pair of classes.

**Test.** `a_collision_with_a_related_node_is_refused_without_a_peering`.

**Cost.** More plans need `--map`. A mesh with a `--tun` node checks the endpoints of all nodes. A later rule change that relates
such a pair is not refused.
