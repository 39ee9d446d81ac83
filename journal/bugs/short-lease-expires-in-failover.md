# A short lease expired between two failed paths

**Found by** seed 7167737 of the simulation, the only failure of 100,000.

**Symptom.** A proxy held the grant of a 10 s lease. The node left it, lost the route to its controller before the `Welcome`, and
stopped forwarding while it waited 4.5 s for that.

**Cause.** An overdue renewal tested only the connection that had carried the request.

**Fix.** It tests the current connection again whenever half of the lease's remainder has passed, down to 1 s.

**Test.** `a_node_keeps_its_lease_past_a_hostile_proxy_and_a_controller_that_sends_no_welcome`.

**Cost.** Up to 15 more heartbeats in the second half of a day's lease that is not renewed.
