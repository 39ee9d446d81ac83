# `old-addresses` forgot a client of an old address

**Found by** a model tester, on real processes. Release 0.3.0 has the first two cases.

**Symptom.** The list became empty, and `approve-retire --max-ended 0` retired an address that a client dialed.

| after | cause | fix |
|---|---|---|
| a replacement | uses, and those of `range list`, are stored by node ID | from state version 5 they pass to the successor |
| a restore | an agent reported each use once | it repeats its latest use of each peer in a new epoch |
| a cut-off | only active nodes were listed | a cut-off node's uses are listed |

**Tests.** `a_client_of_an_old_address_stays_listed_after_its_cut_off_and_its_replacement` and
`a_use_of_an_old_address_is_reported_again_after_a_restore`.

**Cost.** An agent keeps one entry for each such peer.

## Uses that no agent can repeat

A restore still lost a use if the agent had restarted since, or if the source predated the switch or the peering.

**Fix.** If a renumber was open at a restore, every member is listed as `unreported`, with the reason and the restore's time, until the
retirement. Such an entry stands for a dial just before the restore, so `--max-ended` counts it for 24 h, like a new flow.

A model tester showed that this missed a source from before the renumber, which the operator then repeats. The replacement test had dropped that
case. Any renumber now has those entries for 24 h after a restore, and the test has all three sources.

**Rejected.** Keeping every use on the agent's disk. An agent of 0.3.0, a replaced machine and a lost peering would still read as unused.
The two expected failures that asked the agent for that were replaced by the first test below, which checks the operator's answer.

**Tests.** `a_restore_lists_every_node_as_unreported_and_fails_max_ended`, on real processes, and
`a_restore_dates_the_lost_reports_of_an_open_and_a_repeated_renumber`.

**Cost.** The list of such a renumber is never empty, also if the restore lost nothing.

## A report that was never committed

**Found by** a model developer, by reading. An agent sent each use once. It was lost with its connection or controller, or if the agent
restarted before it reached one, as a gateway that is offline does.

**Fix.** The agent keeps a use in its header, and repeats it on each connection, until a lease that it requested afterwards is granted.
The reports of a connection commit in order, so that needs no new message.

**Test.** `a_use_of_an_old_address_is_repeated_until_a_later_lease_request_is_granted`.

A model tester then lost the use of an offline client whose server was reverted or replaced meanwhile. The agent now keeps it until the retirement, and from state
version 5 the controller records it for a reverted node, or for its successor, if the rules relate the two. The tests are
`an_uncommitted_use_of_an_old_address_outlasts_its_peering` and `a_use_of_an_old_address_is_recorded_after_a_revert_or_a_replacement`.

**Cost.** Up to two header writes for each such peer and renewal. A repeated use has the time of its repetition.

## `range list`

It had the same fault, and read `dialed by 0 nodes` after a restore. A range whose renumber started before a restore now says that attempts may be lost,
and so does its release. The test is `a_retired_range_says_that_a_restore_may_have_lost_attempts`, and the cost is one API field.
