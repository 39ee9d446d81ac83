# A suspected instance held the queue, and got its peers cut off

**Found by** a model tester, on real processes of unreleased code (5cc9a66).

| symptom | cause |
|---|---|
| After a revocation, one offline node in `offline_start_tags` held the queue for a lease | the suspicion kept the dropped peering, and its revoked end counted as lagging for ever |
| A move and a revocation's `enforced` waited for a former peer | they counted every peering that was not yet forgotten |
| A deadline cut off the offline peers of a server that had acknowledged | it exempted only the suspected end of a flow |

**Fix.** One predicate says whether only a suspected instance can use a dropped peering. The queue, moves, revocations and resyncs
ignore such a peering. A deadline covers only the flows that would hold the queue.

**Tests.** `suspected_peer_of_a_revoked_node_does_not_hold_the_queue`, `suspected_former_peer_holds_neither_*` and
`deadline_cuts_off_no_node_for_a_flow_that_needs_a_suspected_instance`.

**Cost.** The index of open flows makes a second binary search for each pair.
