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

**Cost.** A few prompts for each such node. The test first used an outage of 8 s, and failed with the fix too: the prompt and the
move take 2 to 3 s, so a node with less `grace` left is still cut off, as R18 allows.

**Open.** That remains, and a `grace` of 3 to 5 s can have the same effect without an earlier fault. Until the node has moved, the
controllers cannot tell its broken path from its own failure, so they could only prompt sooner, which loads a slow controller, or
exceed `grace`. The tests `*_survives_a_route_loss` are expected to fail.
