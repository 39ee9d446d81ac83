# `policy usage` and `--max-ended` missed flows

**Found by** a model tester, on release 0.3.0.

| symptom | cause | fix |
|---|---|---|
| A rule that a replaced node had used was unused, and `--max-ended 0` removed it | Flows of IDs that are no longer members were dropped | They count for the replacement. Usage also counts revoked and removed nodes, and a deleted one shortens the observed time of each rule that it may have used |
| The same after a retag | Flows were matched with current tags | Also with those of the last 30 days |
| A change that undid a queued removal passed, and the removal reset a connection | Only the first and the last rule set were compared | Each step of the queue is |
| `--max-ended` passed after both ends had restarted (found by reading) | A short record counted as a report | Such a pair is unknown |
| A restarted node's connections were open for two more minutes | Its peer keeps them until a timeout, and the larger count won | The other end of an open flow is asked too, unless it is metered, and the shorter record decides |

A record is short if it starts over 10 s after the enrollment. The state has that time only until the node's first rotation. After
that, the mesh's start plus 10 minutes stands in for it.

**Tests.** `uses_outlive_a_replacement_a_retag_and_a_removal_of_their_node`,
`impact_counts_the_connections_that_a_queued_change_has_not_ended_yet` and
`restart_of_one_end_closes_its_connections_and_of_both_makes_the_impact_unknown`.

**Cost.** `policy usage` asks every unmetered node that a rule selects, and a dry run every unmetered end of an open flow. For a day after
a node restarts, a dry run that affects it asks its metered peers, and `--max-ended` refuses a removal between two such nodes.
