# A metered node without prompts went offline after a route loss

**Found by** seed 13798876 of the simulation.

**Symptom.** A metered node lost the route to its controller, and then all inbound UDP. It was `offline` 10 s after the next update, although it could
have dialed another controller. The simulation requires such a node to be live.

**Cause.** A node that misses the prompts waits for its next heartbeat (R29), which takes up to 25 s.

**Still open.** No message can reach the node, so only more frequent heartbeats would help, which `--metered` exists to avoid. The check was left
strict, so that seed fails.

**Test.** `a_metered_node_without_prompts_stays_live_after_a_route_loss` is expected to fail.
