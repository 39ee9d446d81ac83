# A rule change was reported as applied while a running node lacked it

**Found by** a model tester, on release 0.3.0.

| symptom | cause | fix |
|---|---|---|
| `--wait enforced` exited with 0 while a live node refused the added flow | A change that completes past a silent node counted as past `enforced` | The command waits for the `enforced` time |
| After a failover, with `step_timeout=500ms`, a change was `complete` before the old leader's nodes had it | The replicated clock stands still in an election, so the old leader's last report seemed recent | From state version 5, each replica with nodes must have reported after the timeout |
| `enforced` did not mention a node that was offline only because its controller had failed | Nothing listed the nodes that a change had gone on without | `lagging_nodes` in the change's detail, which the waiting command and `change show` print |

**Tests.** `waiting_for_enforced_outlasts_a_silent_live_node_and_names_it`, which replaces a test that expected the early exit, and
`a_change_waits_for_the_nodes_of_a_replica_that_has_not_reported_since_the_step_timeout`.

**Cost.** If a node has just gone silent, `policy apply` returns after about 10 s instead of 2 s. `complete` comes up to 250 ms later in that case.
