# A metered node without prompts went offline after a route loss

**Found by** seed 13798876 of the simulation.

**Symptom.** A metered node lost the route to its controller, and then all inbound UDP. It was `offline` 10 s after the next update, although it could
have dialed another controller. The simulation requires such a node to be live.

**Cause.** A node that misses the prompts waits for its next heartbeat (R29), which takes up to 25 s.

**Still open.** No message can reach the node, so only more frequent heartbeats would help, which `--metered` exists to avoid. The check was left
strict, so that seed fails.

**Test.** `a_metered_node_without_prompts_stays_live_after_a_route_loss` is expected to fail.

## After a restart

Seed 47019035 of b43efc37 crashed a metered node behind NAT while the controllers had no majority for nine minutes. A process without a lease sends its relays nothing,
so it has no NAT mapping. No check request reached it when the majority returned, and its backoff had grown to over 30 s.

| option | objection |
|---|---|
| Send keepalives before the first lease | A copy of the disk would take the relayed traffic of its original, and no fence exists while no controller commits |
| Keep the backoff at 4 s until the first lease | About 30,000 dials on a metered link for each day without a majority |
| Put the majority into the relay's answer to a query, and poll that | It should work, and changes the relay's frames. It was not built |

The check was left strict here too. `a_metered_node_that_restarts_behind_nat_in_a_long_outage_returns_with_the_majority` is expected to fail.
