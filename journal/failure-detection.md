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
