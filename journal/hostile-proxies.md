# Hostile proxies in the simulation

## Problem

A proxy is not trusted, and may delay a removal for at most 5 s (R30). Only unit tests of single timers said so.

## The model

The proxy forwards whole messages between two simulated streams, and the production `UplinkMonitor` chooses its replica.
A fault combines delays of handshakes and messages, a trickle, holding from the first update or in one direction, closing,
and a stall. A hostile proxy ignores the loss of its tag, and a third of them are hostile for the whole run. The
multiplexer is left out. `shared-frames.md` has the attacks on short records.

Neither a proxy's fault nor one unreachable controller counts as a node's fault. Those runs use the default `grace` of
10 s: with 3 s, a deadline cut nodes off within the 5 s that a proxy may take.

## What failed

At first 22 of 2,000 seeds failed. None broke the 5 s: the slowest rule change in the scripted attacks took 3.9 s. The
damage was to availability.

| fault | fix |
|---|---|
| A proxy held a metered node's lease grant, and the lease ended before the next heartbeat. | A request that is unanswered at half of the lease acts as a prompt. |
| A proxy delivered the view, and closed each session just before the grant. | With less than 8 s or half of its lease left, a node dials directly. |
| Only rule changes caused prompts, so a rotation's deadline cut off a metered node on a broken path. | Any generation does, after 4 and 6 s. Sooner would add packets to a slow fan-out. |
| The delays of several proxies added up to `grace`. | A node that leaves a proxy moves to none for 11 s. With 5 s after failures only, 1 of 12,000 seeds still failed. |
| A proxy that closed each session after 1 s caused 727 dials of a metered node in 20 minutes. | Its sixth close counts as its fault. That failed until the count also survived the proxy's absence from an offer. |
| From reading: the controller that a node cannot reach could be the sender of its prompt. | Another one sends. |
| From reading: the held answer to an older heartbeat refuted a prompt. | The node sends another heartbeat, under the same deadline. |

Now 15,000 seeds pass. They have 1,525 rule changes or revocations for a sound node behind a faulty proxy. Each of the
first six fixes was removed in turn, and a test in `control_connection.rs` failed. The last has a unit test. Doubling the
proxy's timeout fails the scripted attacks but not the 400 quick seeds, which do notice missing prompts.

A metered node that prompts cannot reach still depends on its 25 s heartbeat.

## Rarer failures

Four of about 25,000 further seeds failed at `79ee74c`. At `158dbe3` they passed, but only because heartbeat jitter had changed
their schedules. With the fixes below applied to `79ee74c`, all four pass.

**A proxy delayed the return of a peering (110190, 211854).** A flow opens after both idle reports, the peering is dropped, and the
node asks again. A proxy may take 2 s to answer, which is all that P3 allows. A node with such flows now cancels a move to a proxy,
waits 200 ms, and dials the controllers while it keeps the old connection.

| option | why not |
|---|---|
| Keep the tunnel while asking | A node cannot tell the drop from a revocation, and its acknowledgement takes the pair out of every gate (R8). Not built. |
| Dial directly for any suspended flow | Revoking a hub would send all its peers to the controllers. Only a peer that the node has reported idle counts. Not built. |
| No move with a request in flight | It fixes 211854 only: in 110190 the proxy closed the session, and the next one held the answer. Not built. |

A temporary schedule dropped a used peering in one step of ten, and gave a proxy of one end a fault within 300 ms. Of 4,000 seeds,
96 had a gap before and 1 after. In that one the schedule dropped the same peering three times in 1.3 s. An idle report is not
saved, so a node that has restarted since its last one waits for its proxy as before.

**A node waited 4.5 s for a `Welcome` (112612).** It had left a hostile proxy, and lost the path to its controller just after the
handshake. Seed 903404 did the same without a proxy's delay, so the first guess, that the simulation allowed too little for two
faults, was wrong. Before the `Welcome` a node sends no heartbeat, and only metered nodes were prompted. Every node that owes a rule
change is now prompted after 3 s. It then leaves at 3.8 s, and a welcomed node's own heartbeat makes it leave after 3.5 to 4.5 s.
A shorter timeout for the `Hello` would have made every slow admission a second dial. The cost at 40,000 nodes was not measured.

**The schedule confirmed an instance down whose lease had ended (205221).** Its operator read the state of the last entry, and the
entry of its own command ended the lease. The refusal was right. It now commits a tick first, and any refusal still fails the run.

## 100,000 seeds

Seeds 1,000,000 to 1,099,999 ran twice. Four failed at `4a5fb2c`, which has the fixes above, and one at `c071b8c`. The second run
is no independent sample, as the first one chose its fixes. It had 33,381 restores, and 10,553 rule changes or revocations for a
sound node behind a faulty proxy. Each fix has a regression test. Seeds 1,100,000 to 1,149,999 were new, and all passed at `b310bf3`.

| seed | cause | fix |
|---|---|---|
| 1079050 | A proxy delayed a handshake past the retirement of its key, and past a restore. The restored controller accepted the key, and its snapshot made the node erase the only key that it had. | A dial ends when its key is erased. The simulation checks that at each connection. |
| 1073328 | A heartbeat's answer waited out an outage of 5 s, and counted as a round trip. The node then left an unreachable controller too late to renew a lease of 6 s. | A sample counts for at most 1.5 s plus four round trips. |
| 1053240 | A fault of 7 s had used up most of a metered node's `grace`. It then lost the path to its controller, and a rotation cut it off before the prompt at 4 s. | A metered node with under 5 s of `grace` left is prompted after 1 s. With almost none left, it can still be cut off (R18). |
| 1033954 | A duplicate of an enrollment committed 3.4 s late, after the node had rotated its key and been removed. It enrolled the retired key again, with a reusable token. A clone of the node's first disk was then taken for that new node, and refused the `Welcome`. | An enrollment says which state its replica saw (`late-proposals.md`). |

The 5 s for a removal hold for a hostile proxy and one unreachable controller in these seeds, but not by construction: a node
that loses its new path after the `Welcome` and the prompt at 3 s waits for its own timeout.
Seed 7349194 lost it before the `Welcome`, which is [fixed](bugs/route-loss-after-stalled-proxy.md).
