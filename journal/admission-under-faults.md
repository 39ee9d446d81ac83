# Admitting nodes after faults

## The questions for real machines

One machine cannot answer these: 40,000 full agents on lossy links need all of its cores, and 500,000 need 70 machines.

1. Why are trucks late in `rotations-with-outages.toml` and `changes-with-controller-faults.toml`, and why does a lost region take 5 s? One run of each,
   with a log of every dial, needs 46 machines of 8 cores.
2. Where does the time of the slowest rule change in `freight-500000-faults.toml` go, and what is that run's verdict? It needs 101 machines.
3. Do the same runs meet their targets with the changes below, does the enrollment of 500,000 agents survive them, and does `small-sites-300000.toml` pass? They need the same machines.
4. Is a lost region slower with those changes? That needs six runs at once, on the same machines.

The hosts of these machines took up to 60% of their CPU time, and the share changed within minutes. Single runs therefore compare little.

## Do small updates wait behind large ones?

Not at the controllers. Each case had another cause.

| case | cause | change | before | after |
|---|---|---|---|---|
| `rotations-with-outages.toml` | Refused trucks slept for up to 32 s after the controllers were back. Two controllers were at their limit of open files, and their check requests called the trucks back to them | A [queue](bugs/refused-nodes-return-late.md) for refused nodes, and check requests that name another controller | 373 trucks late, 18 violations | Two runs, both pass |
| `changes-with-controller-faults.toml` | The same, and the paced return of 40,000 direct sessions | The same, 2,048 handshakes at once instead of 512, and 2,000 a second after a recovery | 3 violations; offline trucks back after 7.0 s | **6 and 208 violations; 8.6 and 12.3 s** |
| `capacity-mass-resync.toml` | The lab's control-only nodes shared 128 permits, so connected nodes that lost the leader waited behind the returning ones inside the lab | 96 permits for each proxy, as a host has, and returning nodes wait in the controller's queue | p99 15.0 s; all back after 20 s | p99 1.6, 1.4 and 4.0 s, no violation; **all back after 40 to 45 s** |
| a healed partition of a machine with thousands of nodes | Its interface is full. A node without a free handshake slot kept dialing directly, which takes five times the packets | Such a node returns through its proxy | 4,000 nodes behind 5,000 packets a second: 53 s | 33 s, still with violations |
| `freight-cellular.toml` | The 16 s were the policy queue: an isolated site still had a removed flow, so the next change had to wait (R9) | None. P2 requires it | | Changes that did not queue had a p99 of 63 to 107 ms, at 10,000 nodes |

The gain in the mass resync is the lab's, and not the product's. The full agents that return in it now wait behind the paced control-only nodes, and their p99 rose from 0.8 s to 15 to 19 s.

In `changes-with-controller-faults.toml`, `complete` of some changes took 30 s instead of 2 s. That is the cost of [another fix](bugs/complete-before-enforced.md), and at least three of the first run's violations. We did not separate the two in the second run.

The changes run only in dials and admissions. Calm changes in `freight-region-lost.toml` had a p99 of 121 to 188 ms with them. `freight-storm.toml` with 20,000 packets a second passed three of three runs before and two of three after,
alternating on one machine. The failed run had gaps of up to 3 s, and 6% of its CPU time stolen.

### The renumber that was `enforced` too early

The checker was wrong. It counted a control-only node as live from the end of its fault, although it had no session and the controllers listed it as offline. A full agent gets `recovery_timeout` for that.
Such a node is now live from its first session, or from `recovery_timeout` if that is earlier. A model that had not written the change found that our first version lacked the second bound, and added it.

## A lost region

The late nodes had dialed a paused controller, whose kernel still wins the race for the TCP connection, had missed a check request, or had redialed a proxy without an uplink.

We let a node redial the proxy that had just closed its session, left such nodes out of the first check requests, and repeated the check requests for a silent proxy. At 12,000 nodes on one machine, the p99 fell from 2.3 to 1.3 s.
On real machines it was 5.6 to 9.7 s in eight runs, against 4.2 to 6.3 s in four runs without any change, so we took the three back. One run without them had 4.2 s, and two others did not get past a starved hub.

What stands in the way: half of the nodes have the change after 0.5 to 0.8 s, so the tail is the admission. The three remaining controllers admit the moving sessions at their paced rates, while they also serve as relays, at up to 57,000 of their 70,000 packets a second.

## Larger bursts

A burst of 4,096 handshakes, faster growth and a smoothed congestion signal were slower. The burst caused a queue, and the queue cut the rate to 400 to 600 a second. 40,000 nodes enrolled in 15 to 17 s instead of 8 to 10.
They are in 4c86098d. Only the higher rate after a recovery stays, and not for a new cluster, where the first 60,000 of 500,000 nodes took a third longer with it, in one run.

## A starved machine

25,000 nodes ran on 20 cores, of which another process took a share. At 30% the run passed, with a longest gap of 0.9 s and p99s of 0.15 to 0.9 s. At 65% for 30 s in a rotation, flows to hubs had gaps of 60 to 66 s,
and the mesh recovered 35 s after the load had ended. A hub gets one turn in each pass of its host's queue, like every other node. Spreading more turns over the pass gained nothing, and was reverted.

## The collapse at 500,000 nodes

| build | stolen CPU time | what happened |
|---|---|---|
| 46da461d | leader 6% | Ran to its end |
| 8dc25278 | leader 20%, another controller 44% | One controller sent its nodes away in the first contact. 400,000 nodes lost their sessions, and had not recovered after 5 minutes |
| 0333158d | leader 38%, another 47% | The leader was replaced before the first contact. 335,000 nodes had no session a minute later, and returned slowly |
| 46da461d, on the same machines | leader 30% | The enrollment stopped at 207,000 nodes, and 118,000 were live after 4 minutes |
| 38111b92, on the least contended of them | leader 6% | Ran to its end ([table](where-the-time-goes.md#with-the-later-admission-code)) |

So the collapse is not new, and these runs cannot show whether the new code makes it likelier. It starts when a controller's reports do not commit, and it closes about 30,000 sessions. Afterwards the controllers receive
75,000 to 115,000 TCP segments a second, which is over their interfaces' limit, and the rate for proxied handshakes stays at its minimum of 50 a second. A machine with 6,600 nodes opened up to 1,600 connections a second.

The next steps are to keep sessions while reports are only slow, to limit a throttled dial to one controller, and to resume sessions without a handshake. None has been tried.

`small-sites-300000.toml` ran once on the same machines, with a leader that lost 13%. It reached 290,000 live nodes in a minute, and then fell to 252,000 in the next, when we ended it. Three controllers were at their limit
of 20,000 open files, and controllers sent their nodes away seven times in the first minute. Its direct sessions need nearly all of the 16 controllers' descriptors, so one such event leaves them nowhere to go.
