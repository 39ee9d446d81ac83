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

## Second review, before 0.6.0

Another model, which had relaxed none of these, restored each check or compared its successor with the promise.

### Restored

| check | what had been relaxed | result |
|---|---|---|
| `addresses-waves` | It had lost its peering faults | Restored in the quick model check: 168,368 states, 52 s of one core |
| `clone-restore` | It had moved out of CI | Restored in the quick model check: 115,465 states, 23 s |
| `addresses-waves-abort` | It had lost its peering faults | Restored in the full model check, and holds: 1,437,988 states, 10 min and 4.8 GB |
| `keys-waves-peering` | It had lost a tick | The same: 1,698,873 states, 11 min and 7.1 GB |
| `keys-waves-deadline` | It had lost a tick and its disconnect | It has the disconnect again, and holds: 3,154,620 states, 16 min and 11.5 GB. With three ticks too, it ran out of 14 GB |
| `a_large_pass_continues_in_later_entries_…` | 1,100 ms instead of 100 ms | 100 ms is one entry, and R23 now divides these 14,340 peerings among seven. Its nodes are silent, so R32 also makes it wait. The new `each_entry_advances_a_large_pass_if_its_nodes_answer` allows no idle entry |
| `a_pass_follows_a_rule_change_between_two_of_its_slices` | It had been deleted in the same commit | Restored unchanged, and passes |
| `a_restored_cluster_skips_the_addresses_…` | 42 of 50 new addresses avoid the lost ones | All 50 again, with 114 unused addresses. With the original 104 that is impossible beside the offset of up to an eighth, which separates two restores of one backup. That case stays at 42 |
| equal UDP ports | Its expected failure had been deleted | `denied_direction_between_equal_ports_passes_only_as_replies` requires that it is denied before the other end sends, and after the flow has expired |
| the assumption on `node remove` | A removal trusted a clean stop | It is gone with [its fix](bugs/removal-trusts-a-clean-stop.md) |
| the README's promises | They omitted skipped changes, and the nodes that `enforced` leaves out | Both are stated there |

### Confirmed

| check | what had been relaxed | why it is right |
|---|---|---|
| `address_checks.py` | `EACCES` with a full disk | The fault is `RLIMIT_FSIZE=0`, which fails every write, so `nodes.reserve` cannot help and R27 requires the refusal. It is bound to that node, renumber and fault, and a wrong responder still fails |
| tests after a restore | One was deleted, and others use `--overlap` | The deleted one required a third rule set. `any_two_nodes_that_have_not_resynced_hold_the_queue` and `the_nodes_that_the_backup_may_lack_hold_the_queue_but_no_revocation` take the default path, the second up to `complete` |
| `load.rs` | Skipped changes count toward the minimum | The minimum is the number of scripted requests, so the old check failed every run with a correct skip. `skips.rs` requires a started successor for each one that counts |
| the simulated operator | It confirms only nodes that are not live | The refusal is specified, and `controllers/administration.rs` and `operator/nodes.rs` assert it on real processes |
| `a_node_enrolls_through_its_control_proxy_…` | It no longer reads `proxy_name` | That field is null for a proxy that is not offered, by its documentation. The successor requires the same name from the controller, the proxy's address, and one connection |
| the black-box test of a trimmed history | `--if-match` in its set-up | The set-up was the stale apply that is now refused. The assertion is unchanged |
| cases with 0.3.0 | Deleted | Its programs are refused, which `ceview-proto/tests/handshake.rs` requires. `controllers/releases.rs` opens its data |
| streams without a record | They now have the opposite result | The old result took a direction from the ports, which passed denied flows. Each successor asserts both directions |
| seeds 15064021 and 15065271 | They count as fixed | Each cause has a scripted test: `node_that_defers_a_rule_change_leaves_a_silent_controller_within_two_seconds`, and `an_outage_lengthens_the_timeout_only_until_…` |
| the checker's allowances | More than 2 s | Link delay, probe intervals and dropped datagrams are time in which no packet could arrive. `recovery_timeout` covers only first contact and faults that stop the tunnel, which P3 excludes. No report counts their use |
| the simulation's exemptions | `grace`, direct metered nodes, and old disks with offline start | The first two are the known issues of a short `grace` and of missed check requests, each with an expected failure. `an_offline_start_from_an_old_disk_can_outlast_the_next_rule_change` requires the third |
| the assumptions | Controller images, unheard ranges, userspace connections, adoptions, and exact copies with offline start | Each case of the first and third is a known issue with an expected failure. In the others, the machine has received no message that could tell it, or runs no filter |

### Gaps that stay

[Testing](../docs/testing.md#gaps) lists them. The four large searches of `recovery_model` and the runs of 40,000 nodes do not fit into CI. `.ci/run scale` now requires one of its two scenarios to pass,
and the other is a known issue.

### Black-box set-ups that a fix made wrong

Each passes on the release build once its set-up follows the documented behavior, with its assertion unchanged.

| test | why the set-up fails | the project's test |
|---|---|---|
| `test_diff_of_a_part_opens_no_flow_across_a_renumber_…` | It replaces all of `main` by a file without `"part"` that fits another part, which needs `--if-match` | `the_diff_of_a_part_invents_no_flow_across_a_renumber_that_main_has_forgotten` |
| `test_client_is_marked_if_a_removed_gateway_…` | It waits for `complete` of a gateway's removal, which now waits for the client's new file | `a_client_with_a_retired_key_is_marked_if_a_removed_gateway_knows_its_next_file` |
| `test_rotation_completes_after_deadline_despite_full_disk` | It waits for an error, and `nodes.reserve` now prevents that | `agent_rotates_its_keys_on_a_disk_that_another_program_keeps_full`, and `a_deadline_cuts_off_a_node_that_acknowledges_and_offers_no_keys` |
