# Starting and returning without a storm

## Problem

On real machines the enrollment of 500,000 agents collapsed (`half-a-million-agents.md`). No run on one machine had shown it, because the lab's packet budget
delays only what a controller sends, and drops nothing.

`tools/limit-packets` lets the kernel queue and drop a controller's packets in both directions. With it, 40,000 agents on eight controllers of 6,400 packets a second lost their
leader within 15 s, and had none again after 110 s: 7,700 dials a second kept every interface full. So the failure sustains itself, whatever starts it.

An interface that loses about an eighth of its packets stalls some uplinks for 2 s. Each mechanism below then answers with more packets.

| mechanism | its answer to loss |
|---|---|
| A node behind a stalled proxy | Two racing direct dials, again after each stall, and at most 2 s after each refusal |
| A new node with `--control-proxy` | A handshake that timed out after 2 s in the controller's queue, and a direct dial after 20 s |
| A proxy | A move to another controller after 250 ms, which ends all of its sessions |
| A controller | Check requests to the nodes of each late proxy, and six rounds to every offline node from every replica |
| A node's relay client | A query to each of eight relays at its start, a retry after 200 ms, and a TLS dial after 600 ms |

## What was built, in this order

Each row is one run of `freight-storm.toml` (45,000 agents, three controllers of 20,000 packets a second) on 16 cores of a busy machine. The steps were not
measured apart, so a row shows only what the system did once it had them all.

| step | result |
|---|---|
| A throttle on direct dials, a pacer for every handshake, and sessions that wait at their proxy | 30,000 live, then a collapse to 6,000. The pacer grew 14-fold a second, and the packets that follow a handshake come up to a second later |
| Growth of 2.5 a second, and uplinks take turns too | Enrolled in 37 s. A rule change then caused a collapse: paced reconnections missed their 2 s, and went direct |
| Only nodes that say so wait for a turn. Pings slow down with their number, and after a queue | Enrolled in 19 s, and passed the rotation and the renumber. The return of 2,250 gateways caused a collapse that did not end |
| Throttled nodes wait for a turn too | Collapsed in the enrollment, and recovered by itself after 97 s. Check requests were up to 20,000 packets a second |
| A limit on check requests, growth of 1.5 a second, and a return through proxies | Enrolled in 24 s. The gateways' return still collapsed |
| A refusal outlasts a session through a proxy, and the fallback has no race | **Passed**: enrollment 19 s, the return 11 s, the longest gap 0.9 s |

The real machines then showed that the pacer has to hold a turn until the admission, and has to follow the other controllers' interfaces too. With that, 500,000 agents enrolled in 91 s.

## Decisions

**The signal is the lateness of the pings between controllers.** They exist already, cross the same interface, and have a known minimum. A single controller has none, and is paced only by the growth of the rate.
A starved CPU makes them late too, which is as good a reason to slow down.

**A node waits before its handshake, and says in its ClientHello that it can.** Waiting after the handshake needs a message every 3 s to each of 31,000 nodes, and one late message fails them all.
Pacing every proxied handshake was built first: a node that must dial directly after 2 s is cheaper to admit than to delay.

**The node's ID stands for the size of the fleet.** IDs are consecutive, so the throttle needs no message and survives a restart, and a fleet of up to 256 nodes for each controller behaves as before. A small fleet that
has enrolled very many nodes over time gets the long delays too.

**The 5 s bound on a hostile proxy stays.** Spreading the first direct dial over 20 s would have removed the storm, and would have broken that bound in large fleets only, where no test looks. A throttle starts only after a
controller has refused the node, or after three dials without an answer. Until it ends, after at most 32 s, only a check request sends the node to the controllers.

## What remains

With ten controllers of 9,000 packets a second, the gateways' return still collapses, and had not recovered after 45 s. Without a limit, 1,000 returning gateways caused 70,000 packets in their first second, a third
of them for TLS connections to relays. We believe that most of those came from nodes with IDs under 4,096, which the rule for isolated nodes spares, and which are a tenth of that fleet. No run has confirmed it.
