# Checks that were loosened after they failed

A model that had written none of these allowances removed each in turn, or compared it with the promises.

## Restored

| check | allowance | result |
|---|---|---|
| `address_checks.py` | An outage excused any slow refusal of a retired address | It hid a bug: `--tun` nodes waited for a controller although they knew the range as retired (`bugs/slow-and-wrong-refusals.md`). A node that has left the range must now refuse within 5 s, which leaves room for two slow round trips. Before the fix, 3 of 6 histories failed that. After it, 6 of 6 passed it |
| `a_dial_that_a_proxy_delays_ends_when_its_key_is_retired` | 5 s to converge at its end | 1 s again. The earlier step still waits only for the rotation: a node behind the proxy's delay of 3 s cannot be current within 2 s |
| `a_retirement_right_after_a_rotation_waits_for_the_new_certificates` | A refreshed operator file before each rotation | One refresh, after the six rotations that a file has to last |
| `timeline.py` | A `--tun` node with a full disk was exempt once a renumber with any `--deadline` had switched it | That excused a switch before the deadline, which R27 forbids. The deadline must now have passed |
| `skips.rs` | A queued change could end unstarted if a later one of its part had been requested, and started at any time | That accepted a lost retag, and a change that was dropped while its successor stayed queued. Both now fail. The checker still does not ask whether the successor restores the held flows. If it does not, its start breaks P2, which is checked |

## Confirmed

| check | allowance | why it is right |
|---|---|---|
| `address_checks.py` | A faulty proxy excuses a slow refusal for 5 s. An outage excuses one in a range that the node still uses, or by an agent of 0.3.0 | Only a controller knows whether such an address has an owner, and R30 gives a proxy 5 s |
| the same | A refusal by a node that still lists its peer as cut off, while the majority is down | R18 requires it until the node learns of the resync, which only a controller can tell it |
| the same | A refusal for 5 s after a replacement, by a node without the new keys | The replacement is another node, and has to reach the dialer like any change. The responder is still checked |
| the same | `EACCES` from a `--tun` node whose full disk kept it from storing a new range, and no answer to a dial of its new address | R27 closes that range in both directions. The exemption ends 2 s after the fault, and a wrong responder still fails |
| the same | A failed dial or clear text just after a `--tun` node's status first shows a range | R27 requires the route only by the acknowledgement. The exemption ends when `node list` shows that generation, and after 2 s at most. So it misses a route that follows the acknowledgement by less than one poll |
| `restore_checks.py` | A relayed flow has 7 s after the nodes have rejoined | Relayed traffic needs a controller, and 7 s is the limit of every flow's start. In 6 runs its longest gap was 2.2 to 4.4 s |
| the same | A flow of a node whose key the backup lacks may pause until the nodes have rejoined | Its peer's snapshot can precede its own return. Such direct flows paused for at most 0.61 s in those runs, but nothing orders the two |
| `completion.rs` | `complete` without `enforced`, with no fault as the reason | The protocol allows it whenever a live node is silent for `step_timeout`, and a busy machine is no recorded fault. The checker still requires that time, P2 from `complete` on, and the change on every live node within `recovery_timeout`. It does not judge the later `enforced` time; the oracle and the black-box check do |
| `continuity.rs`, `cut_off.rs` | A cut-off node is exempt until it forwards again | Only after a justified cut-off, and at most until `recovery_timeout` after its fault (`late_resync_does_not_extend_recovery_timeout`) |
| `cut_off.rs` | An explicit deadline covers earlier removals | That is the documented rule, and `check_rule_deadlines` also requires the cut-off |
| the oracle | `enforced` says nothing of a node that was away after `step_timeout` | That is its definition. Without the exemption, seed 748 failed. A node that stayed connected is never exempt |
| `simulation/removals.rs` | A metered node that prompts may not reach | It no longer applies behind a proxy. For a direct node, R29 leaves the next heartbeat. No random seed of 12,000 needed it, but `a_metered_node_is_prompted_again_after_the_first_prompts_are_lost` does |
| `simulation/schedule` | The default `grace` of 10 s in runs with faulty proxies or paths | With 3 or 5 s, 6 of 12,000 seeds cut off a node without a fault of its own. In the one that was traced, the controller lost the session at a hostile proxy, and the node's heartbeat showed that 3 s later. R18 held: the node had been offline for the operator's `grace` |

## Other failures in these runs

- **Seed 7, P5.** A change was `enforced` at once, and three nodes lacked its generation. Every flow that it changed had a revoked end, so
  it had no audience. The check was wrong, and now omits the pairs of a node that was revoked in an earlier generation and not yet replaced.
- **Seed 11, R16.** The agent of 0.3.0 refused a retired address after 2.7 s. The check itself stalled for 1 s of that, at a load average
  of over 60. It counts as failed, and nothing was changed for it.
