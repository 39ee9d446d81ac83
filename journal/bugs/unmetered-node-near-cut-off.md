# An unmetered node with little grace left was cut off for a broken path

**Found by** seed 2087598 of the simulation, on unreleased code (414c202).

**Symptom.** A node rebooted for 6 s. Eight seconds later it lost the route to its own controller, and a rotation's deadline cut it
off 200 ms before it moved to another.

**Cause.** Unresponsive time adds up (R18), so under 3 s of `grace` were left. The prompt at 1 s for such a node went only to metered
ones, and an unmetered one needs up to 4.5 s to notice by its heartbeat.

**Fix.** That prompt also goes to an unmetered node whose earlier unresponsive time still counts. One that is merely late is not
prompted, because an overloaded controller would prompt its whole fleet.

**Test.** `an_unmetered_node_with_little_grace_left_leaves_an_unreachable_controller_in_time`. The added prompts change the seed's
schedule, so it no longer reaches the fault.

**Cost.** A few prompts for each such node.

## The prompt was not enough

**Found by** seeds 5025597 and 5079511, on unreleased code (5cc9a66), and two expected failures.

| seed | after earlier unresponsive time, the node | cut off after |
|---|---|---|
| 5025597 | lost the route to its controller, moved 4.2 s later, and left for a hostile proxy while its acknowledgement waited for the disk | 5.9 s |
| 5079511 | lost its connection, and redialed through a hostile proxy. Its arrival at a controller lowered its timeout from 5 to 2 s | 2.9 s |

**Cause.** Until a node has moved, the controllers cannot tell its broken path from its own failure. A prompt and a move take 2 to
3 s, and two moves up to 5 s. Earlier unresponsive time could leave only `step_timeout`, so no prompt could be early enough.

**Fix.** From state version 5, the current silence must last 5 s, or `grace` if that is less. A node with less than the default
`grace` is prompted after 1 and 3 s, by two replicas. No node moves to a proxy while its acknowledgement is pending.

**Rejected.** A minimum above `grace` would ignore the operator's setting. A `grace` under 3 s can still end before a move does.

**Tests.** The three `*_survives_a_route_loss*` in `ceview-sim`, which failed without the fix. Three tests in `ceview-rollout`
required the cut-off after `step_timeout`, which is this bug. They now require it after 5 s, and no sooner.
`a_node_moves_to_no_proxy_while_its_acknowledgement_waits_for_the_disk` covers the move to a proxy.

**Cost.** A flapping node delays each step of an overdue change by up to 5 s instead of 2 s.

**Still open.** In the simulation, a `grace` of 0, 1 or 2 s cut a node off at 1 of 24 times of its route loss, and one of 2.9 s at none.
No fix exists. Take two runs: in one the node loses power, and in the other it loses the route to its controller. The controllers see the same in both until the
node has noticed the silence, dialed and been admitted. R18 requires the first node to be cut off after `grace`, so a `grace` shorter than that move cuts off the second too.
Earlier prompts only lower the threshold, since `grace` may be zero. A minimum would refuse or exceed the operator's setting. The node loses nothing but its connections, and resyncs.
The expected failure is `a_node_with_a_grace_of_one_second_survives_a_route_loss`.
