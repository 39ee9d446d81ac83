# Faults on real processes

## Making a fault land inside its step

On loopback a rotation of 20 nodes passes all its steps faster than the lab can see one and kill the leader.
The `leader-*` scenarios therefore give every link 100 ms each way. A step then takes at least one round trip,
and makes no progress without a leader.

The first version killed the leader for 500 ms. It passed, but the log showed that every kill hit the same
controller: it was back before the election timeout, and kept its role. The faults now last 2 to 3 s.
`all-controllers-killed.toml` keeps the quick restart.

## The long runs

Each ran twice, the second time on 71e4e67, on 32 shared cores at a load average of 50 to 130. All passed,
with no TCP reset and no forbidden delivery.

| scenario in `scenarios/faults/long/` | nodes | probes sent | longest gap | allowed probes lost |
|---|---|---|---|---|
| `controllers-down-ten-minutes.toml` | 60 | 3.6 million | 348 ms; 283 ms | not separable, see below |
| `control-partition-across-renewals.toml` (400 s) | 60 | 1.8 million | 239 ms; 297 ms | 0; 0 |
| `key-lifetime.toml` (600 s) | 20 | 0.9 million | 148 ms; 215 ms | 0; 0 |

After the ten minutes, the last node was connected in 4.2 s and 3.9 s. That scenario then removes a rule, and
the report's totals cannot tell a lost probe from one that the new rules stopped while the change was open.
About 2,000 probes are one or the other, which is what that rule's flows send in those 4 s. In the second
`key-lifetime` run, `change list` showed nine complete rotations after 590 s.

## Runs that failed

| scenario | failure | cause | outcome |
|---|---|---|---|
| `allow-all-narrowed` | the queue stayed blocked | offline gateways were peered ahead of use | fixed; see `wait-or-overlap.md` |
| `leader-partitioned-outbound` | P5: `enforced` 1.7 s before two nodes had the change | the change had gone straight to `complete`, which the checker of that commit still took for `enforced`; its `enforced_unix_ms` was null | the checker now tells them apart |
| `node-disks` | a restarted node was `live`, then `offline` | the lab took the API's state from before the kill for a finished restart | fixed in the lab |
| `tags-and-rules-swapped` | 88.5% of the scheduled probes were sent, and 90% are required | the lab's sender missed 5 ms ticks, at a load average of 130 | P1 to P6 held in that run. The sender now catches up (`code-review.md`) |

The second one shows a limit. A rule change does not complete past silent nodes while a controller is silent
too, but the replicated clock stands still during an election. Just after a failover, a controller that is cut
off still looks as if it had reported within the last second. Nothing removed can flow, but an added flow can
open late for that controller's nodes.

## Gaps follow the machine's load

Three runs of 500 nodes side by side, at a load average of about 110, had gaps of 1.0 to 1.3 s. One of them,
`gateway-returns.toml --scale 25 --seed 7`, had 80 ms when it ran alone at a load average of about 65.
