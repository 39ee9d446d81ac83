# Detecting a failed controller

## Problem

A failed leader added 1.3 to 1.5 s to a rule change, and a silent follower 1.2 s for its metered nodes. The targets are 0.7 and 0.5 s.
Four timers were in the way: Raft's election timeout of 900 ms, the 650 ms after which a replica's missing batches start check requests, the
500 ms that a leader with a disk error waited before its handover, and the client's hedge of 500 ms.

## Options

| option | objection |
|---|---|
| an election timeout of 300 ms | openraft derives the leader's lease from it, and refuses writes once that has expired. A round trip over 200 ms would stop a cluster that works today. Every existing `controller.toml` also has `900ms` written in it. Not built |
| an adaptive election timeout | openraft fixes it at the start |
| **pings beside Raft, and an election once a majority agrees** | built. Raft's timers remain as the fallback |

Pings are pipelined on a connection of their own and touch no disk, so the gap between two answers depends on neither the round trip nor a sync. A
round trip also finds a leader that can send but not receive, whose heartbeats used to suppress the election. Each answer carries the sender's vote,
its last log ID and whether it has lost the leader. That replaces the pre-vote, and lets all voters agree on one candidate without another message.

The candidate hands the leadership to itself with openraft's transfer request, which voters grant during the leader's lease. That is safe because
reads use a read index and not the lease. The vote itself, and the checks of R20, are unchanged.

## Each step

`freight-leader-faults.toml` at 1,000 nodes, with a paused follower added. It had five controllers in three regions, a development build and 16 pinned
cores of a busy machine. One run of each, p99 in ms:

| fault | before | after |
|---|---|---|
| leader paused | 1,318 | 584 |
| leader killed | 1,268 | 468 |
| leader partitioned: both ways; inbound; outbound | 1,289; 1,517; 1,455 | 561; 547; 545 |
| leader out of disk, until `enforced` | 1,197 | 518 |
| follower paused | 1,252 | 559 |

The steps were built together, so their gains come from the logs and not from separate runs:

- The election starts after 300 ms instead of 900 to 1,200.
- A new leader opened its connections for entries only after the election, which is three round trips. Voters now keep spare ones. From the
  campaign to the first applied entry takes 70 to 90 ms, which is two round trips, a sync and a poll.
- The client's hedge would have become the limit. A shorter delay would repeat every slow request, so the client instead probes `/readyz` and
  compares the controller with the others. That also ends a long poll at a controller that has lost its majority.

The lab's controllers connect through its own forwarders, so a killed one refuses no connection there. `controllers/failover.rs` covers that path.

## False elections

Five controllers for 60 s, counting elections after the first. With 5% and with 10% of all TCP packets dropped there was none, before or after. With 40 busy
processes on the controllers' two cores there were two before and one after, which Raft's own timers started. One run each.

A leader that stalls for over 300 ms without any earlier sign is now replaced, where it used to have 900. That is the price of the target.

## A lost region

`freight-region-lost.toml` at 4,000 nodes pauses the leader and its neighbor in a rotation, and cuts off a third of the proxies.

| step | p99, ms |
|---|---|
| the above | 15,428, the length of the fault |
| the standby relay in another region | 2,515 |
| check requests for proxied nodes one round earlier, naming the failed controller | 2,264; 96% have the change after 1,300 |

A node behind NAT hears only from its home and standby relays. A tenth of the metered gateways had both in the lost region, and waited for their next
heartbeat. A third relay would cost 242 KB a day and only make that rarer. Nodes cannot tell regions apart by their own round trips, so the leader
derives them from the controllers' and announces them.

Nodes now also race their proxies for a connection. With that, three runs of a release build had a p99 of 2,299, 1,073 and 2,293 ms, and four of a development
build 1,057 to 1,183 ms. The late nodes are whole sites. The runs that traced each dial did not show them, so the cause is unknown.

`enforced` takes about 10 s in every run. A proxy that fails together with its controller counts as live until that controller's `replica_timeout`.

### The late sites

A build that logged each dial ran seven seeds at 4,000 nodes, without the offline gateways, on 16 reserved cores. The p99 was 993, 1,013, 1,021, 1,153, 1,605, 1,645 and 1,665 ms,
and the last node of the third run took 2,293 ms.

| after, ms | who | what happened |
|---|---|---|
| 300-500 | direct nodes, and those of a working proxy | a check request, or the proxy changed controllers |
| 1,000 | the nodes of a proxy that failed with its controller | the third round of check requests, at 740 ms |
| 1,600 or 2,300 | a whole site | Its proxy closed the sessions, and the new dial to the site's proxies got no TLS handshake |

The race between proxies ended at the first TCP accept, so a proxy that accepted and then passed nothing held the dial. A check request cancels only a dial that is 1 s old, which is the
round at 1,540 ms. If the same proxy wins again, `PROXY_TIMEOUT` ends it at 2.3 s. We did not find out why that proxy passed nothing in the runs where the second dial worked.

**A hedged dial was built, and later [taken back](proxies-first.md#what-was-taken-back).** If the handshake has no answer after 200 ms and two of the last connection's round trips, the remaining proxies race beside it, and each further hedge waits twice as long.
A handshake through a working proxy takes one round trip, so the common case has no second one, and an overloaded controller lengthens the delay by answering late. A node that waits for its turn does not hedge.

Racing all handshakes from the start would double them exactly when 31,000 sessions move. Sending the node to a controller at a check request would turn a site's sessions into direct ones. Neither was built.

`enforced` cannot come sooner than 10 s without a change of its meaning. The failed proxies are nodes too, and a silent node is live for 10 s whichever controller it had (R5).

## At 40,000 nodes

One run each, with full agents and all probes on one 32-core machine. The probes take over half of it, so these are upper bounds. The time is the p99 of the nodes.

| scenario | target | undisturbed | in the fault |
|---|---|---|---|
| `concurrent-edits-40000.toml`, until saved | 0.5 s | | 441 ms; median 209, worst 539 |
| `freight-follower-paused.toml`, in a rotation | 0.5 s | 122-176 ms | **1,095 and 846 ms** for the first two changes, then 149-381 |
| `freight-proxies-silent.toml`, in a rotation | 0.5 s | 118-166 ms | **897 and 636 ms**, then 243-455 |
| `freight-leader-faults.toml`: paused; killed | 0.7 s | 130-535 ms | **1,028; 1,117 ms** |
| the same, partitioned in three ways; out of disk | 0.7 s | | **1,467-1,823; 2,344 ms** |
| a lost region, without the offline gateways | 1.5 s | 177 ms | **4,171 ms**; last node 8.0 s |

**The last two scenarios failed P3,** with 112,080 and 32,539 violations. In the first, the virtual machine waited 282 s for its host's CPUs. In the second, 16,000 nodes repeat their handshakes in a
rotation, on the cores that carry the probes. We suspect a saturated machine in both, but kept no history, so they have to be repeated on real machines.

No timer depends on the fleet. The difference from 1,000 nodes is the move of a fifth to a third of the sessions, each with a TLS handshake at both ends and an admission, on shared cores. The floor for a
silent follower is about 450 ms: 300 to detect it, a check request, and four round trips. Resuming sessions without a handshake was not built.

### The question for real machines

Do the P3 failures above, and those of `rotations-with-outages.toml` and `changes-with-controller-faults.toml`, come from the product or from one saturated machine? And what are the
fault figures when no controller shares its cores? One run of each needs 20 machines of 8 cores: a coordinator, five controllers and 14 for nodes.

### The answer

Commit d6eeaf75 ran each once, with emulated regions. The hosts of these machines were contended, and took 1 to 35% of their CPU time on average.

| scenario | verdict | p99 in the fault |
|---|---|---|
| `freight-leader-faults.toml` | passed | 674 to 1,671 ms for the six faults |
| `freight-follower-paused.toml` | passed | 492 ms, and 1,341 ms just after the follower resumed |
| `freight-proxies-silent.toml` | **failed P3**: 16 flows, mostly to one hub, had a gap of 3.0 to 3.1 s in the renumber. That hub's machine lost 63% of its CPU time | 331 ms |
| `freight-region-lost.toml` | passed | **5,267 ms**; last node 16.8 s |
| `rotations-with-outages.toml` | **failed**: 101 of 1,200 returning trucks were not live after 10 s, and one not after 20 s. P3 passed | |
| `changes-with-controller-faults.toml` | **failed**: 163 of 1,500 trucks were not live 30 s after the majority's return. The checker expects them back after 10 s, so it also reports P5 and P6 for the changes that they missed. P3 passed | |

So the mass gaps were the one machine's. The late trucks are the product's. Those of the last row had returned while the majority was down, and were refused, which throttles their dials for up to 32 s
([start-without-a-storm](start-without-a-storm.md)). We believe, and have not shown, that no check request reached them because both of their relays had restarted. Release 0.4.0 needed 16 s. A throttle eight times shorter
would make the refused dials of `freight-storm.toml` exceed its interfaces, by our count, so we kept it. The controllers of both scenarios also reached their limit of 20,000 open files.

In the lost region a leader was elected after 0.5 s. The two silent controllers then counted as a queue, and the pacer let 800 sessions a second move. With that fixed, a second run had a p99 of **11.6 s**,
but one of the three survivors lost 59 to 75% of its CPU time, and the new leader received 49,000 packets a second. The leader faults of that build passed, with 759 to 1,688 ms.

## On real machines

40,000 nodes on 20 machines, one run before and one after the pacer's changes in `proxies-first.md`. The time is the p99 of the nodes, in ms.

| fault | target | before | after |
|---|---|---|---|
| leader paused; killed | 700 | 1,004; 674 | 1,689; 1,033 |
| leader partitioned: both ways; inbound; outbound | 700 | 1,671; 959; 826 | 832; 1,315; 761 |
| leader out of disk | 700 | 806 | 244 |
| a lost region | 1,500 | 5,267 | 11,577 |

**These targets are missed, and the runs show no gain.** In the second loss of a region, the host of one surviving voter took 59 to 75% of its CPU time, so that run neither confirms nor refutes the change.

On one machine with 10,000 nodes, the leader faults took 543 to 838 ms. The survivors applied the change after 440 to 550 ms, except with a full disk, so the election and the first commit are the largest part. The rest is the move of the
failed controller's sessions. We did not shorten the silence timeout, which is what keeps a stall from causing an election.

Two leads are open:

- In the first partition, one follower applied the change after 1,554 ms and the others after 450. A follower closes its connection after each rejected append, and a new leader has three spare ones, so a long search
  for the matching entry would pay a handshake for each step. No log confirms that.
- The survivors of a lost region still report a queue 300 ms after the election. That ends the burst for the failover, and limits check requests to 128 a second for 3 s, which would explain the metered nodes that stayed away.
