# Admitting the proxies first

## Problem

In two runs of 500,000 agents, about 80,000 nodes were refused by their proxies for over 20 s, and then dialed the controllers (`half-a-million-agents.md`).

## The cause: a host's handshake slots

The proxies were not late. In a run of `freight-storm.toml`, all had their uplinks after 3 s, and nodes still gave up with "Connection refused" at exactly 20 s. That was the error of their
*first* dials. A host has 96 handshake slots for each address, and a node holds one while it waits in the controller's queue. The other nodes of a large site failed with `HostBusy`, which neither
replaced the error nor counted as a sign of the proxy. It now does both, and no node of that scenario dials directly. Only a host with many nodes has this problem, so mostly the lab.

## Starvation of direct sessions

We found that cause second, after we had read the code and fixed another one. `freight-storm.toml` with 900 sites enrolled in 32.8 s before this fix, and in 24.7 s after it (one run each).

A proxy listens only after its enrollment, its session and the next survey of the tags. It enrolls directly, so it does not wait behind the nodes in the pacer for proxied
handshakes, which was our first guess. It can wait behind the other proxies' uplinks:

- All direct handshakes shared one FIFO queue. An uplink or a relay connection stays in it for 4 s, and a session for 1 s. Once the queue is longer than 1 s, **no session reaches its head**.
  The first proxies to enroll open five uplinks each, which is 37,500 in that scenario, and so can keep the later proxies out.
- Under overload, the head of a FIFO queue has nearly used up its timeout. A session that got its turn then could still be closed as stale, which wasted the turn.
- Each such refusal doubled the proxy's throttle, up to 32 s.
- A node that had given up on its proxies never returned to them for longer than 2 s or its throttle, so it lost its position in the queue again and again.

`freight-storm.toml` with 900 sites shows the queue on a starved machine: 140 to 380 uplinks waited at a controller whose pacer gave 55 to 105 turns a second.

### Decision

Sessions, uplinks, relay connections and new nodes that have given up on their proxies each have a queue. The queues are served round-robin, and each in LIFO order. A new node returns to its proxies after each
failed direct dial, so it dials the controllers at most once in 20 s.

| alternative | objection |
|---|---|
| a mark for proxies in the ClientHello | A new node does not know its tags. A node with `--control-proxy` does know that it is no first proxy, so that one carries the mark |
| strict priority for sessions | After an outage, direct sessions would keep out the uplinks that could take them away |
| a longer wait than 20 s | It leaves the starvation, and delays every node with a wrong address |

## The pacer

| problem | evidence | change |
|---|---|---|
| Slow start | `freight.toml` had 700 sessions in each controller's queue for 2.7 s, and enrolled in 8.8 s. With a start at 2,000 a second it had none, and took 6.2 s | Direct handshakes grow threefold a second until the first queue. Proxied ones stay at 1.5, because their packets come later |
| One late answer counted as a queue | On real machines, the last two controllers with waiting nodes admitted 105 and 127 a second while the others were idle. On a starved machine the rate fell to 50 without any dropped packet | Three answers in a row have to be late |
| Growth stayed slow after the load had ended | The same run needed 40 s for its last 30,000 nodes | It is fast again after 4 s without a queue |
| A lost region counted as a queue | Its two silent controllers were two late ones, so the survivors slowed down just when 16,000 sessions moved | Silence counts only while no controller answers on time. Two failed controllers get two bursts. [No run has shown a gain](failure-detection.md#on-real-machines) |

With the first three, `freight.toml` enrolled in 7.3 and 6.6 s, against 10.3 and 7.6 s before. The runs alternated on 16 cores of a machine with a load of 120, where the CPUs are the limit.
`freight-storm.toml` under `tools/limit-packets 20000` passed with three, and again with all four. On 20 real machines, 40,000 nodes enrolled in 5.6 and 7.2 s with all four, and in 10.3 and 9.0 s before.
The second and third have no measurement of their own.

## A hostile proxy and the throttle

A throttled node stays with a stalled proxy for up to 32 s, unless a check request reaches it. We looked for a rule that keeps the bound of 5 s too, and found none.

- *Only a refusal throttles a node with a lease.* A throttle from silence already ends with the next session, so it holds only a node that was offline. A live node is held only after a refusal.
- *A session through a proxy ends the throttle.* That was the state before the last step of `start-without-a-storm.md`, which collapsed.
- *The controller says in the session whether it is overloaded.* A hostile proxy passes that on and then stalls, so the bound would fail in the same situations.

A node that gets no message cannot tell its own stall from that of the fleet. If each of 500,000 dials within 5 s, that is 44,000 packets a second at each of 16 controllers for the refusals alone.

## What was taken back

With all of the above and the hedged dial of `failure-detection.md`, **500,000 agents did not enroll** on real machines, in two of two runs (commit 64137b71, seeds 47031 and 47034). They stalled at 428,000 and 289,000 nodes,
a controller sent its nodes away, and the others then had up to 19,500 connections. The build before these changes had enrolled in four of four.

The evidence is confounded: the machines' hosts were contended, and took 40% of the leader's CPU time in the first run, but only 2% in the second. We did not find out which change matters. The less sensitive pacer lets
more load in before it reacts, and a hedge multiplies the handshakes of a slow controller's nodes. The storm scenario, at a tenth of the size, showed neither.

"Take back the changes to the admission of nodes" removes the four queues, the return to the proxies, the pacer's four changes and the hedge. Only the fix for a host's handshake slots stays.
They are in 9787678c, 7b3467e1 and c90816c5. So 40,000 nodes enroll in 9 to 10 s again, and the late sites and the lost region's slow admission are open.
