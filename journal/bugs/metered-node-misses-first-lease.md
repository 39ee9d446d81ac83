# A new metered node stayed on an unreachable controller without a lease

**Found by** seed 3157711 of the simulation, on unreleased code (cadbe5d).

**Symptom.** A metered node lost the route to its controller 300 ms after its first `Welcome`, before its lease arrived. It stayed
there for 29 s, was cut off when that lease of 16 s ended, and then resynced.

**Cause.** The node owed no acknowledgement, so no controller prompted it. An unanswered lease request became overdue when half of the
current lease had passed, so it never did on a node without one: a new, restarted or resynced node.

**Fix.** Such a request is overdue after 4 s, and the node then checks its connection, as it does for a renewal. The 1 s of a renewal
was not used, because a fleet that starts at once waits for its commits, and a check that takes over 800 ms causes a redial.

**Test.** `new_metered_node_leaves_a_controller_that_is_lost_before_the_first_lease`.

**Cost.** One heartbeat for each first lease that takes over 4 s, and a redial if the controller is slow to answer that too. It was not
measured with a large fleet.
