# Gates took a machine without a lease for one that sends nothing

**Found by** model testers. On an old mesh, `remove-tun` returns a stopped machine to WireGuard, and an observing node filters nothing.

| symptom | cause | fix | test |
|---|---|---|---|
| A rule removal or `node remove` was `complete` while a machine that was taken back reached an offline peer | only a machine that had never enrolled counted as enforcing nothing, and a clean stop was trusted | `adoption/enforcers.rs` says for every gate, wait and forecast which ends can close a flow | `a_removal_waits_for_the_offline_peer_of_a_machine_that_was_taken_back` |
| `change show` gave a past end for such a flow | it took the earlier lease of both ends | it takes the enforcer's lease | the same, for the enforcer |
| A revoked machine reached observing nodes after `complete` | they pass every unknown address | each has a record that refuses the address, which agents of 0.5.0 also obey, and the revocation waits for them | `an_observing_node_refuses_a_revoked_machine_until_its_address_has_a_new_owner` |
| A refused start stranded a machine | the agent said that it forwards before its interface existed, and a first enrollment before any `--legacy-interface` counted as leaving the old mesh | the status waits for the interface, and an imported node counts as a machine until it forwards | `a_machine_whose_first_start_was_refused_stays_on_the_old_mesh`, `a_node_forwards_only_after_its_first_interface_report` |
| A rotation's deadline stranded a machine that was taken back | peers refused a cut-off node on both paths | a cut-off closes only the tunnel, and the peer's own rules still filter the old mesh | `cut_off_machine_keeps_the_old_mesh_until_the_retirement` |

**Cost.** During an adoption, a removal waits for an offline node whose peer has no lease, even if that peer is only offline too. A revocation sends one record to
every observing node, and waits for the offline ones.

## What remains

A machine can acknowledge a removal and be taken back while its peer is still offline. The test is `a_complete_removal_holds_if_the_end_that_acknowledged_it_is_taken_back`.

| option | result |
|---|---|
| For a pair that filters the old mesh at both ends, `find_filtering_end` returns the end with the older acknowledgement | Built, and taken back. That test passed. But with one offline node, a removal was still `enforced` after 10 minutes and the next rule change still `queued`. One truck would stop all rule changes for a lease, throughout an adoption, which is worse than the bug. The wait also ends with that node's lease, after which it too can be taken back |
| `remove-tun` refuses until the machine's peers have each removal | Not built. It needs a controller and a running agent, and a machine is taken back when those fail |

## An agent without the old interface

A model tester took a machine back, and then ran a userspace agent on it while WireGuard stayed up. Its node becomes `Absent` at once, so its acknowledgement closes a flow, although a peer that has been
offline since before still accepts it on the old mesh. `a_removal_waits_for_the_offline_peer_of_a_machine_that_changes_to_a_userspace_agent` is expected to fail.

| option | result |
|---|---|
| `is_unfiltered_machine` also holds for `Absent` | Built, and taken back. That test passed. But every node that never had the old mesh is `Absent` too, so a removal between such a live node and one offline machine was no longer complete, which holds the queue as above |
| Store the generation at which each machine left, and wait only for the peers that lack it | Not built. It would be exact for enrolled peers, and needs a new table in the replicated state. Unenrolled machines would still reach that machine |
