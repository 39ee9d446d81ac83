# Code review

A model that had written none of the code read the sources of the model, rollout, controller, proto,
policy, node, agent, tunnel and stack crates. The lab, checker, simulator, API client, command line
and web page got only searches for dead code, duplicates and names; a [second review](#second-review) read
most of those. Everything below comes from reading, except where it names a test.

## Faults found and fixed

| fault | effect | fix | test |
|---|---|---|---|
| A node's lists of IDs and endpoints were limited only by the 1 MiB frame | about 100 of them in one batch exceed the limit on a command, and the batcher proposes that batch for ever: one enrolled node could take each replica out of service until its restart | sessions split lists at 256 items, and a compile-time assertion relates the report, batch and command limits | `a_session_bounds_each_report_and_loses_no_item` |
| A closed connection's task waited out the heartbeat timeout, which the node chooses, up to 600 s | a node that reconnects in a loop leaves a task behind each time | the task ends when the node has a newer connection to that replica | `a_newer_connection_ends_the_wait_of_a_closed_one`, for the mailbox only |
| A node's error text kept its control characters | escape sequences reach whoever prints the text | replaced in the session | as the first |
| A token without tags, which is the default, could claim any imported name | the weakest token enrolls as a server, with the server's tags | it claims only an untagged row with the token's user | `a_token_without_tags_claims_no_tagged_or_owned_reservation` |
| Any token could enroll under the name of a removed node | the new node inherits the rules that name it; addresses had this guard, and names did not | refused until the name is imported again | `only_an_operator_can_reuse_a_name_that_the_policy_grants_access_to` |
| `--tun` worked without `--tun-route` | packets for a node that is not a peer follow the default route in plaintext | the option is required | `tun_requires_a_route` |
| Every relayed initiation counted as coming from a known source, and any peer can announce itself as a relay | one peer fills the queue of the others' handshakes with forged sender IDs | only the home relay is trusted; other relays count for the peers that announce them | `a_peer_that_poses_as_a_relay_cannot_fill_the_lane_of_known_sources` |
| A UDP ASSOCIATE whose local bind failed got no reply | RFC 1928, section 6, requires one | a failure reply | none |

The refusal of a removed node's name made the simulation loop: its operator replaced the refused
machine without end, and the test had grown to 18 GB when it was stopped. The simulated operator now
imports the name, and the loop has a bound.

## What was compared with what

| code | compared with | result |
|---|---|---|
| `raft/log_store.rs`, `log_file.rs` | the doc comments of `RaftLogStorage` in openraft 0.10.2 | One queue orders all writes, a vote is durable before `save_vote` returns, and callbacks follow the commit. `save_committed` is lazy, so a restart can serve an older state; only `stale=true` reads and the endpoints that need no majority see it |
| `raft/state_machine.rs`, `storage.rs` | `Command::condition` in openraft's engine | A purge waits for the snapshot that covers it, and the snapshot is synced first |
| both redb files | `set_durability`, `set_two_phase_commit` and `set_check_integrity_on_open` in redb 5 | Commits are `Immediate`, and pages are verified on opening. Commits have one phase: a torn one rolls back, which the restart rule and the old-disk resync already cover |
| `ceview-tunnel` | the seven caller responsibilities in sanstun 0.1.0, and its replay table in `interface.rs` | Five are met, and two are deviated from on purpose: a replayed initiation causes one probe (`key-overlap.md`), and a message for an unknown session gets an answer, which reveals only that the index is unknown |
| session timers | WireGuard's constants, from memory | Renewal by 120 s, or 145 s if the other end takes over; no sending after 165 s; keys dropped at 180 s; a responder sends only after the initiator has |
| SOCKS5, HTTP CONNECT, DNS | RFC 1928, 1929, 9110 and 1035, from memory | The one mismatch above, and two deviations below |
| each API route | the extractor in its signature | Only `/healthz`, `/readyz`, the OpenAPI document and the page's files need no token |
| `Mesh::apply` | each `expect`, index and subtraction, under hostile reports and odd sequences of actions | No reachable panic found |
| `model`, `rollout`, `policy`, `node`, `tunnel` | a search for clocks, files, sockets and ambient randomness | None |

`overlap`, `offline_start_tags`, `key_lifetime`, `--metered` and `--tun` are off by default, and off is
the safe side of each except `key_lifetime`, where the operator has to choose a period.

## Changes to the tests, checked for strictness

| change | as strict as before? |
|---|---|
| The history checker accepts a rule change that is `complete` without having been `enforced` | No, because the product's claim became weaker. Such a change must have waited `step_timeout` from its request, and live nodes get `recovery_timeout` more to apply it. P2 at `complete` is checked as before, and the report counts these changes. The checker does not require a fault to explain one, and time in the queue counts toward the wait |
| The same commit required a node to stay live for `clock_error` beyond `enforced` before it was judged | No, and it did so for every change. Reverted for changes that are not overdue |
| The simulation's `enforced` invariant covers only the flows that the change opens or closes | No. The first version required more than `enforced` claims. Each node is still compared with the whole rule set of its own generation |
| The invariants bind members only | Weaker only for a pair of two revoked nodes, which is a known limit. A pair with one member is checked |
| A node that is revoked before it has a view, or that was locked out, need not be live | Yes. The last phase still requires a cause for each lock-out, and convergence after a replacement |
| The idle fault closes the flow first | No: it avoids the window between the second idle report and the drop, which is a known limit of the product. For a correct agent, which reports only peers without flows, the earlier fault was unrealistic |
| The run waits for an injected pause, and projections are keyed by epoch | Yes |

`--wait enforced` succeeded silently for a change that completed past a silent node. It now warns
(`waiting_for_enforced_warns_if_the_change_completed_past_a_silent_node`), and still exits with 0.
The second review checked this review's own change to the simulated operator.

## Structure

`rotation.rs`, `renumber.rs`, `rule_change.rs`, `enrollment.rs`, `actions.rs` and `command.rs` each had
several jobs, and were split. A "debt" became a `PendingResponse`, an "applicant" an
`AdmissionRequest`, a node's "standing" its `Membership`, and an "excused" gap an exempt one. Raising
the open-file limit and binding a listener are now written once. Most other pairs that a duplicate
search reports are declarations of routes and types.

## Left as it is

- A node without peers that renews its lease and never acknowledges keeps 16 bytes of history hash
  for each generation.
- A query that does not parse gets no FORMERR, and SOCKS5 has no GSSAPI method, which RFC 1928 requires.
- The process tests have three functions named `wait_until`, one for each harness.

Three more were fixed later: proxies that took every file descriptor and idle connections that blocked
the API (`connection-limits.md`), and retired private keys in free pages of `nodes.redb`.

## Second review

Another model, which had written none of the code either, read the lab (without most of `host/`), the
simulator, the command line, the web page, the fault scenarios and `.ci/run`. It then followed the
README and the runbook on loopback, without systemd, and gave each command wrong input.

### Faults of the product

| fault | found by | fix | test |
|---|---|---|---|
| `node tag N --add a b` took `b` for the complete set, and dropped the node's other tags | use | positional tags conflict with `--add` and `--remove` | `bad_input_is_refused_and_changes_nothing` |
| `controller backup operator.toml` replaced the file with the only admin token | use | only an empty file or a backup is replaced | the same, and `a_backup_replaces_an_empty_file_and_an_earlier_backup` |
| `join --replace 3` with a taken address removed controller 3, and printed only the refusal of the join | use | the removal is reported | `a_refused_replacement_reports_the_removal_and_can_be_repeated` |
| `token create` and the runbook said that an untagged token claims any imported name, which the first review had ended | reading | the texts | none |
| `lab up` printed `export CEVIEW_CONFIG="..."` with Rust's quoting, in which a shell expands `$(...)` | reading | `shlex` | `a_shell_does_not_expand_a_quoted_path` |
| `--deadline 300000y` is beyond JavaScript's `Date`, so formatting it threw on every refresh of the overview | use, then reading | clamped, as in the CLI | `page.test.js` |
| `retire-ca` within 25 ms of `rotate-ca` was refused, with advice to start or remove a healthy controller that had not yet replaced its certificate | an existing test, which failed once in CI | the leader waits up to 2 s for the controllers that answer | `a_retirement_right_after_a_rotation_waits_for_the_new_certificates` |
| A controller on a disk from when it was the only voter led alone after 300 ms, and served an old policy to a linearizable read | an existing test, at idle priority beside a 40,000-node run | it listens for two election timeouts, so a lone controller starts 1.5 s later. A longer stall or a partition remains a documented limit | `a_disk_from_when_the_controller_was_alone_waits_for_stalled_peers` |
| `controller status --wait` called a cluster healthy without the controller that had just joined. Inferred cause: that controller answered while it replayed an earlier membership | the same run | a controller outside its own membership is not settled | none that fails reliably |
| The web page kept a policy's diff for the life of the tab, also across a restore, which reuses IDs | reading | kept for 30 s and one epoch | none |

The first guess for the stale read, and the message of `1cc5d08`, blame an election. That is wrong: a test that
restarted the leader passed without the fix, because the others keep dialing it. They had stalled.

### Checks that could pass wrongly

| where | gap | now |
|---|---|---|
| lab | A scenario with `step_timeout = "60s"` was judged by the default of 2 s | by its own value |
| lab | Copying the disk of a paused controller resumed it, and no copy waited for SIGSTOP to take effect | `copying_the_disk_of_a_paused_controller_does_not_resume_it` |
| lab | A controller that crashed in the 250 ms before a fault, or during a clean stop, was restarted without a word. So was a panic of a background task lost, in a build that unwinds | each fails the run |
| lab | An expectation on an empty selection always held. `links` on an `isolate` fault, and similar keys, were ignored | refused by `lab plan` |
| simulation | The first review's operator imported a name after any refused enrollment. In the quarter of the runs that remove nodes, that hid a refusal without a cause, which had looped for ever before. **It was not as strict as before** | it imports only a name that the oracle's policy has, and only the removable slot may be refused |
| simulation | Any `Revoked` answer was believed. The invariants were not checked again after an entry that only moved an ack. A recovery epoch that the run's mask left out still suspended the check of availability for 24 s | all three are closed |

On the tightened simulation, one of 20,000 seeds failed (9518), and it failed without the tightening too. A
removed node without a lease was deleted at once, its key enrolled again under a new ID, and after a
restore the key had two IDs.

An expectation's `within` is still a soft limit: a read that waits for a majority can return after it.

### Second reads of other authors' changes to tests

| commit | change | as strict as before? |
|---|---|---|
| `018c27c` | A TCP gap is limited to what the link's losses explain | Stricter, except that its allowance of a quarter of the stall was looser after two outages in a row. `21a2b82` removed it |
| `21a2b82` | The checker's other exemptions get an end | Stricter, except for a node that missed an aborted renumber, which R14 allows |
| `5f5fbbf` | The oracle's P5 exempts the nodes that a change went on without | No, because `enforced` claims less. The wait for revoked peers also passed for deleted ones, and was tightened |
| `5881ab5`, `846d763` | The simulation follows the retention of removed nodes and the suspension of flows | Yes |
| `8afa234` | The black-box check lets a finished change gain its `enforced` time | Yes: once, and no other field may change |
| `1b61b15` | The black-box check pauses a node in its own rotation | Stricter |
| `bfe3cb4` | A cut-off just after its fault exempts traffic until the resync | **No:** every cut-off node got a second `recovery_timeout`. It counts from the end of the fault again (`late_resync_does_not_extend_recovery_timeout`) |
| `a86fee3` | The test of the handshake budget went with the budget | Yes: the lanes' tests check the same priority, and starvation |
| `e7c89ba` | A property test of `edited_services` | It covered only added rules, and now covers removed ones |

### Two cores

The whole suite ran as `nobody` on 2 cores that other builds shared, with a load average of 20 to 110 on
the 32: 402 tests passed in 698 s, and `tags-and-rules-swapped` failed with 87,234 probes sent of the
95,601 required. That failure had been put down to load before (`fault-scenarios.md`). The cause is in the
lab: after a late wakeup the sender skipped every interval that it had missed, so the offered load of
a 5 ms flow fell with each scheduling delay over 5 ms. It now sends what fell due in the last 100 ms.
The limit of 90% and the scenario are unchanged.

Busy loops on the same cores did not reproduce it: with 10 the run passed, and with 30 the nodes starved
first. Suspending the host process for 30 ms of every 100 did, in alternating runs:

| sender | runs | result |
|---|---|---|
| skips | 3 | all fail, with 80% to 86% of the required probes |
| catches up | 3 | all pass |

At `1cc5d08` the same command passed all 483 tests in 821 s, again on cores that other work shared.

### Structure

The simulation's operations and faults were numbers in two `match` statements, and a trace printed
`kind=13`. They are enums in two files now, and 300 seeds gave the same coverage counts before and after.
The CLI and the lab spelled out the routes of controllers, which are now calls of the API client.

CI ran every step in turn. Lint, package installs and builds now overlap, and on 16 cores or more so
do the three test suites, which mostly wait: they took 240, 154 and 53 s side by side. No step built the
release profile, which the README's first command uses; the black-box check now runs on it.

No cold run of the final script passed from start to end on an idle machine. One without the release build took 565 s
at a load average of 60. With it the builds took 348 s, and at `1cc5d08` the black-box check took 150 s and the system
tests 265 s (141 s in an earlier, quieter run). At idle priority beside a 40,000-node run, the black-box check failed
with gaps of up to 13 s, and two controller tests failed; those two are in the table of faults above.

## Review of 0.3.0

A model that had written none of the changes since 0.2.0 read the control connection and the proxies, early acknowledgements,
deadlines, silent pairs, old keys, the upgrade to state version 4, the Raft storage and leadership, address translation, and most of
`--tun`. Kernel and protocol behavior was compared from memory. It did not read the relay, the CLI, the web page or most of the lab.

| fault | found by | fix | test |
|---|---|---|---|
| A peer that returned within 20 s kept the old key until the upgrade's backoff ended | a scenario that had lost its margin | `retry-budget.md`; 12 seeds of that scenario now end after 23.2-25.1 s, where the limit is 30 s | `returning_peers_leave_the_old_key_without_waiting_for_the_backoff` |
| A metered node that lost its path before it had reported its endpoints got no prompt, waited 25 s for a lease, and could be cut off | a simulation seed | a heartbeat follows that report | `a_metered_node_leaves_a_controller_that_has_not_received_its_endpoints` |
| The pause after a snapshot was nine times its duration, stalls included, with the log in memory | reading | at most 5 min | `a_large_snapshot_is_postponed_by_its_duration_and_by_a_short_log` |

A rule change that is proposed without a read index relies on the event sequence. Each entry that changes a token, an identity, a policy
or a setting logs an event, and tokens expire by the wall clock. A renumber's retire step logs none, so a stale replica translates an
old address where a current one refuses it, which selects the same nodes.

A duplicate that seemed never to dial again was not reproduced: with a temporary check, the longest pause in over 13,000 seeds was 25 s.
Its backoff can reach 60 s, which equals the simulation's timeout for convergence and is the likely cause.

| changed check | as strict as before? |
|---|---|
| The checker lets an explicit deadline cut off the ends of an earlier open removal | Yes: it is R9, needs that removal to be open at the deadline, and has a failing case |
| The lab hides the cluster's own rotations in scenarios with node faults | It hid all of them, and now only those after a resync. A request that is saved twice has the operator's name |
| A disk may be behind an acknowledgement, and a lost tail can hold any generation reached before forwarding resumes | No, as R4 is weaker. Forwarding behind an acknowledgement still fails |
| The fan-out's limits rose from 160, 32, 86 and 395 ms to 374, 77, 106 and 410 ms | No: updates now get 40% of an interface. The limit on its queue is unchanged |
| Nodes avoid the farthest controller, where they had to reach the nearest | No: R31 shares the load first |
| Spoofed sources, retired ranges in the interface's plan, acknowledgements with `offline_start_tags` | Stricter, or equal |
| Deadline tests use an automatic retirement | Yes: a manual one suspends the deadline, which has its own tests |

Four of about 25,000 seeds failed after this review, and four more of 100,000 after their fixes. One of those eight still fails.
`hostile-proxies.md` has each cause.

## Second review of 0.3.0

Another model read the changes that the first had skipped: the relay, the command line, the web page and the lab. The code agrees with
the docs of rustls's `Acceptor` and tokio's `Interval`, with the kernel's port filter for `sock_diag`, and with the columns of
`/proc/net/dev`; the rest was compared from memory. It also ran the new commands with wrong input, and compared the documented defaults
with `--help` and `settings get`.

| fault | fix | test |
|---|---|---|
| `node confirm-down` of several nodes exited with status 1, which promises that nothing changed, when a later one was refused. It also cancelled the requests in flight | it prints those that it confirmed, and exits with 3 | `confirm_down_names_the_nodes_that_it_confirmed_before_a_refusal` |
| `node confirm-down` dropped its `--message` | it reaches the audit log | `confirm_down_keeps_its_message_in_the_audit_log` |
| `change advance` and `revert` printed no change after `--wait-timeout` | they print it | `an_advance_that_times_out_prints_the_change` |

The policy, both CSV files, the operator's file, `controller.toml` and a scenario were each written again in 23 to 46 ways, as
spreadsheets and editors save them. None was misread, and each refusal named its cause. UTF-16 is refused.

| loosened check | as strict as the promises? | now |
|---|---|---|
| A disk may be behind an acknowledgement | No. A snapshot cleared the acknowledgements, so a node could resync to an older generation and forward on it. A lost epoch passed too | Acknowledgements last for their epoch, which has to be on the disk |
| A lost tail can hold any generation reached before forwarding resumes | No: also one that was requested after the restart | Only earlier ones |
| Rotations after a resync are hidden if the scenario has a node fault | No: any number of them, without any resync | One for each resync after a rotation |
| An explicit deadline may cut off the ends of an earlier removal | In what it allows. But nothing required the cut-off | It is required |
| Black box: a replaced node's address for 5 s, and an address that was retired and assigned again | Yes: both are bounded, and the responder is still checked | |
| Black box: a faulty proxy excuses a slow refusal | No: without a limit, where R30 has one | See `promise-check.md` |

The 42 fault scenarios pass with these. `history-checker.md` has the one allowance that this review added.

Left as it is:

- The binary contains the egress bypass, because the demo's hostile flows need it. Clippy refuses any caller but the lab and the
  simulation, and CI fails if `ceview-agent` enables the feature by itself.
- A `Heartbeat` that answers nothing still asks a node for a keepalive. A message of its own would leave this one in place for 0.2.0.
- Three import cycles: `Draft` with `Peerings`, the lateness of state version 3, and the simulation's machines with their servers.
- CI checks no advisory. The build machine could reach neither the RustSec database nor npm's audit endpoint.
- An explicit deadline also cuts off the ends of an earlier removal that the change allows again, because they delay its completion.
- The history checker requires only the removing change to list an open flow. The black-box check requires it of each later one.
