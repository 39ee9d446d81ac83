# An independent check of the promises

The lab, its checker and the simulation share their assumptions with the product. `tools/promise_check`
and `scenarios/audit.toml` were written by a model that had written none of them, independently of the
implementation: from the design, the docs and the JSON types. The Python program imports nothing from the
project, and drives real processes through the command line, SOCKS5 and `--expose`.

## The promises, and how each is checked

Each request, read and probe has a start and an end on one clock. No timestamp of the product bounds anything.

| promise | a run fails if | function |
|---|---|---|
| P1, R1, R6 | a saved change is missing from a later read, is there twice, or regresses; a refused one exists; rule changes start out of order; `policy get` is stale; a write has no definite answer in 60 s | `check_durability` |
| P2, R7-R10 | a payload or its echo arrives that no rule set in force allows. Policies have tags, names, address literals and retags | `check_isolation` |
| P3, R11, R13, R16 | a flow that stays allowed has a gap over 2 s, with any number of controllers down; an allowed flow does not start in 7 s; TCP is reset; a payload is corrupt or misrouted | `check_continuity`, `check_resets` |
| P4, R12, R15 | a key or address is retired while a peer is down and not cut off | `check_retirement` |
| P4, R18 | a node is cut off without a fault and a deadline, lease or lost disk; it is not current 10 s after returning | `check_cut_offs`, `check_recovery` |
| R14, R16 | a valid address fails or reaches another node; a retired one connects, or fails slowly | `check_dials` |
| P5, R4 | a node forwards below a generation that it or the API reported; a probe passes that this generation denies | `check_generations`, `check_isolation` |
| P6, R2 | a node's tags are not those of its generation; an address has two owners; a complete change missed a node; at the end a change is open, or a node's view of a peer differs from the API's | `check_atomicity`, `check_effects`, `check_convergence` |
| R8, R17 | traffic passes a node that is revoked, or whose 6 s lease has run out | `check_stopped_nodes` |
| R12 | a node ignores a handshake on a listed key, or answers one on a retired key; a retired identity gets a lease; a retired private key is on a disk | `check_handshakes`, `check_disks` |
| R19 | a restarted node forwards without a majority, or below the newest generation at its restart, by its status or by its traffic | `check_restart_statuses`, `check_restart_traffic` |
| R5, R20 | any of the above, while one, two or all controllers are paused or killed, one of them returning on an old disk, or one is replaced with an empty disk | |

Not checked here: R3, R21, the hash chain, that no generation is skipped (a black box sees only some), the
meaning of `enforced`, five voters, `offline_start`, full disks, power loss, partitions, hostile senders, NAT,
DNS, `--tun`, and what the docs promise about certificates, tokens and limits. The scenario adds an isolated
site, hostile senders and non-voters, but the project's own checker judges it.

## Findings

| | symptom | cause | fix and test |
|---|---|---|---|
| 1 | P3: gaps of 3.6 to 12.2 s on allowed UDP flows between healthy nodes, in all of the first three runs | A SOCKS5 UDP association resolved names one datagram at a time. Without controllers, a datagram for an unpeered name stalled all its flows. Not CPU starvation: no stall was recorded, and TCP between the same nodes had no such gap | One queue for each target; the same seeds then had at most 0.5 s. `name_that_waits_for_a_controller_delays_no_other_target_of_a_udp_association` |
| 2 | The record of a finished change differed between reads, by 1 ms in `deadline_unix_ms` | It was projected from the replicated clock on each read, so an outage would move it too | Null once the change has ended; asserted in `tests/operator/transitions.rs` |
| 3 | The scenario at scale 0.05: a controller died of SIGKILL, 10 s after its last log line | In the lab. The parent-death signal follows the spawning thread. `block_in_place` in the disk copy turned a worker into a pool thread, which exits after 10 s of idleness. Inferred from the timing and the code | Processes are spawned from a permanent thread. `child_outlives_the_thread_that_requested_it` |

The lab could not have found the first: its flows do not go through SOCKS5.

## Runs

All had 60 s of changes and faults, on a shared machine of 32 cores with a load average of up to about 100.

| seeds | build | result |
|---|---|---|
| 1-3 | before the fixes | all fail: findings 1 and 2 |
| 1-32 | with fixes 1 and 2 | 28 pass; 3, 4, 8 and 22 fail, see below |
| 33-56 | 2391ae5, with the stricter check | 22 pass; 42 and 43 are abandoned, see below |
| 42, 43, 57-70 | with fix 3, on later commits | 16 pass |

The 72 runs after the fixes had 5,089 changes (218 aborted), 1,394 faults, 6.3 million deliveries, 2.6 million
probes to the forbidden port with none delivered, and 43,962 connections to retired addresses. The longest gap
of a run had a median of 0.45 s. The worst was 1.66 s, in a run where the check itself was descheduled for
0.92 s. Stalls are reported and excuse nothing, so a starved machine can fail a run.

- **3, 4, 8:** no promise was violated, but the self-test failed. One falsification duplicated the last
  request, which changes nothing if that was refused, and another dropped the last change, which went
  unnoticed for a replacement's revocation. All requests are now duplicated, a shrinking list is a
  violation, and the three histories pass.
- **22:** the node with the 6 s lease refused one connection. All controllers had restarted, its backoff
  reached about 3 s while they recovered, and its lease ran out 0.5 s before it reconnected. R17 requires that
  stop. The check was wrong: it had taken the API's `live`, which lasts 10 s, as proof of recovery. It now
  requires a lease renewed after the fault, within the same 10 s. This lengthens the excused time of that one
  node, and of no other. Operators should note that a lease of seconds does not outlast a restart plus 4 s of backoff.
- **42, 43:** a paused agent died in both, at the moment when the shell that had started the batch exited.
  A paused `sleep` dies of SIGHUP in the same way. Both seeds pass with the shell open.

The scenario passed at scale 0.03, failed at 0.05 (finding 3), and passed at 0.05 after the fix: 2,002 nodes,
53 s, a longest gap of 583 ms. It was not run at full size here.

## Can it fail?

`--self-test` falsifies a passing history in 20 ways, and each of the 14 checks must object. Real builds with a
gate of `ceview-rollout` removed were a harder test:

| removed gate | first version of the check | final version |
|---|---|---|
| `RemovedFlows` | caught in 1 of 1 runs (P2) | not repeated |
| `AddressesSwitched` and `AddressWavesAcked` | missed in 1 | caught in 2 of 3 (P4) |
| `PeersConfirmed` | missed in 1 | missed in 3 with faults of up to 12 s; caught in 1 of 4 with 24 s (P4) |
| `LeaseGeneration` | missed in 1 | not repeated |

My first retirement check looked only at peers that had a single key or address when the node went down, which
concurrent transitions made rare. It now judges whichever value was in use. Faults of 12 s probably hid the key
gate because the owner's own confirmation waits until it drops the silent peer's session, after 15 s. One
seed is therefore weak evidence for R12 and for the generation in R19; the model check covers both.

## Second reading of the seed 22 correction

`_has_fresh_lease` was read by the model that wrote the state machine, which did not write the check. For a
node with the default lease the added condition always holds, so the check is unchanged. It excuses only the
node with the 6 s lease, and only until its first renewal after the fault, which is when R17 lets it rely on
forwarding again.

## R12 and R19 by script

A second model, which had written none of the product, took the check over. Random faults had caught a missing
key gate in 1 run of 4, and never looked at what "retired" means on the wire or on the disk. More seeds would
not help with the second, so each run now starts with `script.py`:

1. Three nodes get a flow among them, and it is removed again. Two have their disks copied in between, and the
   third is killed in between.
2. A node is paused in the middle of its own rotation, and a peer of it rotates. The pause lasts at least 25 s,
   past the 15 s after which peers drop its sessions.
3. Meanwhile the three restart, stale, with no controller for 3 s and with one of three for 3 s more. Both ends
   of the removed flow still allow it, so only R19 stops it.
4. The check sends WireGuard initiations of its own, with private keys from the test nodes' disks. It finds a key
   by trying the 32 bytes at every offset against the listed public keys, so it knows no file format. Three
   initiations must be answered before the retirement and one on the new key after it, which shows that the
   silence on the two retired ones means something.

| build with one defect | result |
|---|---|
| no `PeersConfirmed` gate | caught in 2 of 2 runs |
| no `OwnerConfirmed` gate | missed at first, since the straggler did not rotate; then caught in 1 of 1 |
| a node keeps its own retired key in its keyring | caught in 2 of 2 |
| a node keeps a peer's retired key in its index | caught in 2 of 2 |
| no erasure from the disk | caught in 1 of 2; with a last rotation before the search, in 3 of 3 |
| a node may store its lease, though only with its next header | caught in 1 of 1, by a random fault |
| `offline_start` for every node that restarts | caught in 1 of 1: 3,264 violations of R19, 674 of P2 |
| no `LeaseGeneration` gate | missed in 1. A grant follows the updates on one ordered connection, so this changes nothing visible |

`--self-test` now makes 34 falsifications for 18 checks.

| | symptom | cause | fix |
|---|---|---|---|
| 4 | R12: retired private keys were still in `nodes.redb`, in 2 of 3 runs. An idle single node kept its old key after 4 of 4 rotations | redb leaves a replaced row in a free page. The docs admitted it, but R12 says "erases" | [Key erasure](key-erasure.md) |

Two failures were the check's. It compared a handshake with a listing from before the retirement. And when a
complete change began to get its `enforced` time later, six runs called that a changed record; that one field may
now be set once. One run of a correct build failed with a gap of 2.06 s, at a load average of 185, while the
check itself was descheduled for 1.78 s. Seeds 1 and 107 to 109 pass with the final script.

## A second audit

`scenarios/audit-charging.toml` has what `audit.toml` lacks. The history checker judges it.

| promise | what the scenario does to it |
|---|---|
| P1, R1, R20 | five voters; the leader loses its outbound traffic in a rotation; four voters are killed in a renumber |
| P2, R7-R9 | 14 rule changes with `--overlap`, one removal inside an isolated site, a retag of 2,000 nodes, two revocations, hostile senders, TCP on a rule that comes and goes |
| P3, R11, R16 | 1,600 TCP connections, 1,400 of them over one or two lossy links and in both directions, while 4,800 vehicles churn through a rotation, an aborted renumber and a renumber |
| P4, R12, R15, R17, R18 | 300 nodes miss a deadline and 200 lose their lease; all are cut off and resync. Old addresses work until they are retired, and not after |
| P5, R4, R19 | 20 full disks, 400 old ones, 20 empty ones, 1,500 clean restarts, 200 nodes that stop reading, 200 that receive nothing |
| P6, R6 | the abort runs beside the rotation and the rule changes, with switched and unswitched stragglers |

Still in neither audit: R21, NAT and relays, wall-clock steps, power loss, `offline_start`, DNS and `--tun`.

At scale 0.05 it found the checker's mistake about aborts. Three runs at scale 0.03 then failed badly, with hubs
cut off. I had started 30 labs at once at idle priority, and in the one that I traced, a hub's disk writes took
7 s and more. R18 cuts off a node that owes an acknowledgement for `grace` after a deadline, so the product kept
its rule. It shows that a short deadline turns a slow disk into an outage.

At full size it passed in 123 s: 73,940 tunnels, 16,471 faults, 10.1 million probes, none of 796,331 forbidden
ones delivered, no reset, and longest gaps of 744 ms on UDP and 1,769 ms on TCP.

A second full run, with seed 20270209, failed P3 twice: a gap of 3.6 s and a reset. Both vehicles had been away
past the rotation's deadline, and came back while the majority was down. Each carried traffic for a few seconds,
was cut off before it could acknowledge anything, and resynced. R18 allows that, and the checker's own P4 rule
accepted both cut-offs. But its P3 exemption ended with the fault, on the assumption that a cut-off comes first.
It now lasts until the node forwards again, only for a node that was really cut off, and at most
`recovery_timeout`. The same history then passes, with gaps of 218 ms and 1,827 ms. The scenario is unchanged.

## The final check

Both audits passed at 40,000 nodes with new seeds, and so did seeds 201, 203 and 204 of the black-box check.
Seed 202 failed P6: three revocations were still open at the end. They waited for a machine that had been
down and was then replaced, whose lease had 24 hours left. That wait is intended since revoking a peer no
longer completes a revocation, so the check's expectation was outdated. Following the product's advice
then showed a real fault: `node confirm-down n3` cut off the new n3, and left the wait in place.

A removed node is now `NAME~ID`. The check confirms such a machine down, and still requires every change to
complete. Its second reader found that the first version would also hide a lease that fails to expire, and a
wait for a machine that was replaced before the revocation. It now does neither.

On commit 6fb0617, seeds 202, 208 and 209 pass, and so do `audit-charging.toml` with seed 20270305 and
`audit.toml` with seed 20270306. Over the last three runs of the former, the longest gap on TCP, whose connections cross up to two
lossy links, was 1,737, 1,997 and 1,589 ms, so P3 holds there with no margin.

## Kernel interfaces, address reuse, restores and mixed releases

Nothing ran `--tun` under random faults, and every renumber went to an unused range, so an address never had two
owners. The check now puts each agent in a network namespace. Ownership comes from each renumber's address map.

Two choices keep the clients from hiding a fault. A socket that has worked is given up only after 4 s of silence,
twice the limit of P3; reconnecting sooner would turn a dead flow into a short gap. And a misdelivered payload is
excused only if a fault or a rule had ended its flow since the sender resolved the name.

| finding | cause |
|---|---|
| A connected UDP socket to a 0.1.0 agent lost its replies at every switch, and one-way UDP died at retirement | The data plane did not yet tell old peers from new ones |
| A connection to an address from two renumbers ago hung, in 3 of 4 seeds | Only the last retired address was refused; older ones were dropped |
| Datagrams sent by name reached another node until the end of the run, in one seed | An aborted shuffle had left an idle flow with the same addresses and ports. Each name of a SOCKS5 association now has its own source port |
| A connection hung when another reused its source port during a retirement | The receiver replaced the retired addresses of the late one, which merged the two. It now drops the late one |

The check's own faults showed only on an overloaded machine: servers that read one datagram in each turn of the event
loop never drained a backlog, and the event loop stalled for up to 1.3 s. Without full garbage collections,
and with fewer sockets for denied flows, its longest stall in eight runs was 0.4 s, at a lower load.

Three reports were not faults of this release, and the check allows them:

- A 0.1.0 agent resets a connection when another reuses its source port toward the node's other address. All six
  resets followed such a dial within 0.2 s. The check does not reuse ports toward that agent.
- A node that was cut off replaces its key after its resync, in a change that no operator requested.
- After a restore, a node that rotated since the backup has no traffic with resynced peers until it has rejoined.

A shuffle into a range that open kernel flows still use is refused (R24), so only some seeds reassign an address.
The summary line counts them.

## Proxies, full disks, reverts and retired ranges

A third model, which had written none of the product, extended the check for 0.3.0.

| promise of 0.3.0 | a run fails if | function |
|---|---|---|
| R30, R4 | a node that a removal affects forwards on older rules 5 s later. Only a fault of that node or of a controller excuses it, and no fault of a proxy or a disk does | `check_removals` |
| R30 | a node is behind a proxy 5 s after its revocation; no removal met a node behind a faulty proxy | `check_revoked_proxies`, `check_fault_coverage` |
| R4, P3, P5 | a full disk costs traffic, unless an open rotation cuts the node off; after a crash on one, the node forwards below what it acknowledged | `check_continuity`, `check_generations` |
| R9 | a flow passes that any `enforced` rule change denies and does not list, not only the one that removed it | `check_open_flows` |
| R26 | a node uses its new address before its advance, or 5 s after its revert | `check_stages` |
| R27 | a `--tun` node sends the default gateway a packet for an address that it has known; it sends none after `range release` | `check_leaks`, `release_range` |

Not checked here: the exact time of a cut-off (R18; only that it has a cause), the lists of revocations and rotations (R9, R12),
listener holds (R25), the limit of `approve-retire`, proxies behind NAT, overload (R31, R32), and a start on a full disk.

A middlebox in front of both proxies alters only what a node receives, so its controller keeps hearing it. A full disk is
`RLIMIT_FSIZE` of 0: a full tmpfs would still accept writes to pages that the file already has. Random proxy faults were weak. In seven of the eight
seeds from 31012, the only judged removals behind a faulty proxy were the script's four, probably because nodes avoid a proxy that
has failed and controller outages excuse the rest. Each run now also removes a rule while the most used proxy is paused, killed or revoked.

| | symptom | cause | fix and test |
|---|---|---|---|
| 5 | R12, seeds 1 and 3: a retired private key was on the disk after the node had acknowledged its retirement | An erasure had failed on a full disk 40 to 55 s earlier. Its retry after 60 s replaced the schedule of every later key | The earlier time wins. `failed_erasure_does_not_delay_that_of_a_later_key` |
| 6 | Seed 31005: a trickling proxy kept a metered node for all 12 s of the fault. A dial timed out, and a rotation waited | The node would have noticed only at its heartbeat, every 25 s. Prompts had meanwhile been extended to transitions, but none follows a peering request | A heartbeat follows that request. `a_metered_node_leaves_a_proxy_that_holds_the_answer_to_a_peering_request` |

Four failures were the check's. Each was judged from its history.

- **31001:** a dial to a node that had been replaced 2.6 s earlier was refused. The dialer, behind a delaying proxy, still had the
  revoked one. For 5 s after a replacement, an address is valid only for a source that has the new keys.
- **31008, and 31005 too:** a refusal of a retired address took 2.5 s behind a proxy that delayed by 1.8 s. A node asks a controller about an address that it
  does not remember, so a fault of its proxy now excuses a slow refusal as an outage does. The check therefore no longer sees finding 6.
  The node has the retired ranges, and could refuse by itself.
- **31009 to 31012, first attempt:** the script waited for the node with the 6 s lease to use a proxy, which such a node had just stopped doing.
- **31021:** an address was retired, rightly refused, and assigned again before the next listing, 0.7 s after its retirement.

Each seed had 60 s of random changes and faults, four at a time, at load averages of 31 to 150 on 32 cores.

| seeds | build | result |
|---|---|---|
| 31001-31008 | 953cda5 with fix 5 | 31001, 31005 and 31008 fail |
| 31009-31015 | 8f24d91 | pass, after the script's correction |
| 31016-31019 | 68d493e, which has fix 6 | pass |
| 31020-31026 | edb8715 | 31021 fails |
| 31027-31030, 31031-31033, 31034-31037, 31038-31041, 31042-31044 | 158dbe3, d71b1bb, bbe5f35, 4a5fb2c, 6589a61 | pass |

The 44 runs had 3,665 changes, 77 reverts, 297 removals behind a faulty proxy, 8.0 million deliveries, and 2.6 million forbidden
probes with none delivered. The longest gap of a run had a median of 0.49 s, and the worst was 1.33 s. Only one run gave an address
to another node, so these seeds say little about R24.

## Reassigned addresses, relays and `enforced`

A fourth model, which had written none of the product, compared the check with the promises again.

| promise | every run now | it fails if |
|---|---|---|
| R24, R16 | renumbers away and back, so that each of the nine nodes gets another's first address. In three runs of four a node misses both renumbers | the second plan is accepted while kernel connections hold the addresses, or refused for 30 s after they have closed; a userspace flow changes its peer or has a gap |
| P3 | has a metered node without a direct path, over UDP behind a NAT in odd seeds and over TLS in even ones. Its relay's controller loses power within 0.3 s of a rotation's start | it has a gap over 2 s while at most one controller is down |
| P5, R5 | compares each rule change's `enforced` time with the nodes' statuses | a node without a fault of its own forwards on older rules afterwards. No fault of a controller or proxy excuses that |

Random shuffles had been refused because a kernel's UDP flow holds its addresses for 3 minutes, longer than a run, and every
node has such flows. Restarting the applications more often would not have helped. The sequence therefore runs first, and UDP
with a `--tun` end starts after it. A power loss drops whatever the controller sends, so that no reset announces its end.

The relayed node's traffic is excused while two or three controllers are down, because its home and standby relay may both be
among them, and for 7 s after the nodes have rejoined a restored cluster.

| | symptom | cause | fix and test |
|---|---|---|---|
| 7 | R27, seeds 41002 and 41011: a `--tun` node sent overlay packets to its gateway in clear text, for up to 10 s | It had started on an old disk, and deleted the routes and firewall entries of every range that the disk lacked | An agent keeps what an earlier run routed until a controller has sent the ranges. `an_old_disk_does_not_release_a_range_that_it_lacks` |
| 8 | R24, seeds 51022, 52012 and 52013: for up to 0.4 s after a lookup, a `--tun` node's datagrams for a peer reached its own services | It had been cut off through both renumbers, and dead flows held its old address. Only a periodic refresh compared held addresses with new peers | Each new peer does. `a_held_address_leaves_the_interface_before_its_new_owner_is_resolved` |
| 9 | P5, seed 52007: a rule change was `enforced` 0.6 s before a healthy node had it | All controllers had been paused for 12 s. On resuming they ran the expired timers of their connections before anything noticed the pause, and reported the nodes offline | A pause restarts those timers. `a_pause_of_every_controller_counts_against_no_node` |

A second reader of the last allowances found two too wide. A faulty proxy now excuses a slow refusal for 5 s and no longer,
and only a rotation's deadline excuses the cut-off of a node whose disk is full.

These are not fixed:

- **Finding 8 without a lookup** (read, not run). A program that dials the address itself causes no peering, so it reaches its own
  machine until the dead flows expire.
- **51006, P3.** A node that had missed an abort connected to the aborted address, which the receiver translates. A second connection
  from the same port to the address in use then reset it. The receiver [now gives the later connection another
  source port](bugs/connection-reset-after-missed-abort.md).
- **44117, P3.** The relayed node had a gap of 2.9 s when its home was paused, 5 s after the other two controllers had restarted, at
  a load average of 139. Two lab scenarios with that timing had gaps of 0.5 and 0.7 s, so the cause is unknown.
- **53013, P3 and R27.** The relayed node's flow to the agent of 0.2.0 had a gap of 3.5 s when its relay lost power; its other flows had
  none. And one packet for a new range reached the gateway 0.4 s after its sender, just back from a partition, had the range. It may
  have waited for ARP since before that. Neither was traced.

These reports were not the product's:

- **42116:** a node resynced 0.5 s before all controllers were killed, and a peer that had not yet reconnected kept refusing it. That
  is now allowed while the peer lists the cut-off and the majority is down.
- **52007 too, and 52021:** a node moved behind a delaying proxy during a dial, and its refusal took about 3 s. Any proxy that it uses meanwhile now counts.
- **51001 to 51003:** gaps of up to 2.8 s in the same seconds, in which the check itself stalled repeatedly for up to 1.5 s, at a load
  average of over 100. They count as failed. So do 53003, whose client sent a probe 1.5 s late, and the repetition of 52012, with a
  refusal after 2.2 s of which the check stalled for 0.9 s.
- **54008:** an address was retired, and rightly refused 10 ms after the request that assigned it again. The check allows only for a
  request that follows the dial. That is not corrected.

Still not checked here: listener holds (R25), the exact time of a cut-off (R18), the lists of revocations and rotations (R9,
R12), controllers of two releases, and overload (R31, R32). Nine nodes also cannot show a defect that needs a hub.

Each seed had 60 s of random changes and faults, with one agent of 0.2.0, at load averages of 9 to 240 on 32 cores.

| build | runs | failed |
|---|---|---|
| 4cf726d | 8, three of them with the earlier check | 41002, 41011 |
| e687fcb, with fix 7, and 564fbb7 | 48 | |
| ca1873d | 24 | 42116, 44117 |
| 59f5b9e | 27 | 51001 to 51003, 51006, 51022 |
| 562f821 | 30 | 52007, 52012, 52013, 52021 |
| f8dfd4e, with fixes 8 and 9 | 24, four of them repetitions | 52012, 53003, 53013 |
| 7cea5d5 | 9 | 54008 |

Every run with the new sequence gave each of the nine addresses to another node.

## A failure in CI

Seed 1 failed on an otherwise idle machine, and CI's output had lost the cause. Repetitions of that seed found two mistakes of the check, and none of the
product. The first is the likely cause, because it needs no load.

| | runs | symptom | cause | correction |
|---|---|---|---|---|
| 10 | 3 of 17 | P4: a dial to a `--tun` node's new address timed out | Seed 1 renumbers while that node's disk is full. R27 closes an unstored range, so the node sends no reply to it, and it does not switch. The check knew that rule only for the dialing end, and a random dial hit the address in few runs | `Timeline.closed_ranges` serves both ends. A range that the node had stored before the fault is not closed, which the self-test now requires |
| 11 | 1 of 17 | P4: a `--tun` node refused a dial to a new range 0.1 s after its status had shown the range | The kernel is [configured on another thread](kernel-configuration-thread.md), and R27 promises the route by the acknowledgement | The route is due once `node list` shows that acknowledgement, and after 2 s at the latest. The same holds for a packet to the gateway, which may explain seed 53013 |

A deadline switches a node to a closed range, which costs its traffic by design. No run had that case, and the check would have reported it. It now counts as the
node's fault from the switch until the disk has space.

I first suspected the dial throttle, the admission pacer and the build that ran beside the check. CI's times ruled out the build: the check had ended 320 s after
the tests, and 162 s after the last build.

Starvation does fail a run. With a few cores for six runs and two builds, 10 of 12 failed with gaps or refusals just over 2 s, while the check's own thread stalled for up to 1.5 s.
So did one run with an equal share at a load average of 270. `.ci/run` therefore gives the check priority.

With both corrections and with priority, 70 of 70 runs passed, at load averages of 85 to 325: 49 of seed 1, and 21 of other seeds. The longest gap of a run had
a median of 0.78 s. The worst was 1.36 s, on the relayed node's TCP flow when its relay lost power.
