# A metered node waited 30 s for its first view

**Found by** seed 20010867 of the simulation.

**Symptom.** A new metered node lost the route to its controller between the `Welcome` and the snapshot, and dialed no other controller.

**Cause.** The `Welcome` answers the `Hello`, so no timer ran until the first heartbeat, 25 s later. The node had published no endpoints, so no check request could reach it.

**Rejected.** A timeout for the view itself would make nodes redial whenever a controller paces the snapshots of a mass resync.

**Fix.** Until it has its view, a metered node sends a heartbeat after 3 s of silence. A controller that is only busy answers that.

**Test.** `new_metered_node_leaves_a_controller_that_is_lost_before_the_first_view`, which fails without the fix.
