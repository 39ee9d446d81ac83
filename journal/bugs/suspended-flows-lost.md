# Suspended flows were reset after a restore, or went to another node

**Found by** a model tester.

**Symptom.** A restore that lost a peering and a renumber reset an allowed connection. A test then showed that two suspended
owners of one address overwrote each other.

**Cause.** The node asked for the peering by an address that the restored controllers did not know. It also kept one suspended
peer for each address.

**Fix.** If the address is refused or leads to another node, the node asks by name. Each suspended peer has its own entry and
queue.

**Tests.** `suspended_connection_outlives_the_refusal_of_its_peers_address` and
`two_suspended_owners_of_an_address_each_keep_their_flows`, which failed without the fix.

**Cost.** A revoked node's connections are reset after two refusals instead of one. Nothing passes meanwhile.
