# A failed relay between a gateway and a large hub

## Problem

On 100 machines the leader lost power 1.5 s into a rotation, and nine gateways had gaps of 5.0 to 7.7 s. We suspected the rotation:
a handshake that was lost with the relay, or a standby that lacked the new key. Neither is needed to explain them. The scenario's seed shows
that all nine were among the 2% of gateways without UDP, and the listed flows all ended at the five largest hubs.

A tunnel probes only every 0.5 ms for each peer of the busier end, at most every 4 s, so that an overloaded hub gets no extra work
(`handshake-pacing.md`). Only the second round takes other relays, which makes 8 s. The exception for relayed tunnels required both
ends to be behind NAT, and a hub is not. Every test of `relay-failover.md` had two nodes. A gateway that moves to another
controller probes at once, which probably ended the gaps before 8 s.

## Options

| option | objection |
|---|---|
| probe a relayed tunnel after 0.5 s, whatever the hub's size | a silent hub gets 55 datagrams instead of 30 in 3 s with three relays, against R31 |
| fail over when the TLS connection is reset | a machine without power sends no reset, and the hub's end uses UDP. Not built |
| ask the relay | built: its answer tells a failed relay from a slow hub, and one query serves all of a node's tunnels |

A packet that is unanswered for 0.5 s causes a query, unless the relay has delivered anything in the second half of that time. If
no answer comes in 1.25 round trips, at least 0.2 s, the tunnel takes every relay at once. An idle node sends nothing more. A one-way
flow pays for up to two queries a second, as it does for pings to a small peer.

## What each part gains

In virtual time, from `tests/data_plane/hub_failover.rs`: a hub with 8,000 peers, a metered gateway without UDP, and 40 ms a hop.
A gap excludes the flow's interval.

| part | case | without it | with it |
|---|---|---|---|
| the query | echoes every 20 ms, silent relay | 8.22 s | 1.02 s |
| | a request with TCP's backoff | 15.16 s | 1.24 s |
| a new relay key or a refusal counts as a failure | a request, relay restarted at once | 3.16 s | 1.24 s |
| a stalled inbound stream causes the query too | the hub sends, and the standby has restarted | 9.94 s | 1.02 s |
| a closed connection to the home or the standby is redialed | the same for an idle gateway | 31.74 s | 1.16 s |
| a refusal that an unchanged binding answers makes any sender leave | the relay lacks the replying end's new key | 8.38 s | 0.24 s |

The moment of the failure within a rotation changes nothing, and a gateway that is relayed over UDP has the same figures.

The last three parts came from the lab. With the query alone, four flows still stopped for 8.6 s. Their standby had restarted 24 s
earlier, the data plane was never told that the connection had ended, and the next keepalive was up to 80 s away. So neither the
hub's probes nor the controllers' prompts arrived. The redial happens at most every 80 s, because a controller that is short of
descriptors closes connections on purpose.

A traced run then showed about 100 refusals at the surviving relays within 2 s of a failover. A relay does not wait for the state's
lock, and refused a node that its cache did not have. A failover brings it new nodes and pairs just while its controller applies
a burst of entries. Such a frame now waits for up to 0.5 s. That the lock caused those refusals is inferred from the code, and this
part's gain was not measured alone.

A later run had one flow without replies for 5 s, after a crash in a rotation. Three traced runs with 1,500 gateways did not repeat
it, so its cause is not proven. The search found a case with that symptom: a lagging controller refuses a node's new key, and still
delivers to it. The node only replied, so it had no unanswered packet, and its peer found the relay healthy. The scenario's full disk
does not show this, probably because that relay refuses both ends.

The first version of the query's timeout ignored the node's own scheduling delay, so a starved gateway dialed every relay. Four times
that delay, as for probes, took up to 0.95 s at a busy hub. It is now twice the delay.

## Real processes

`faults/long/hub-relay-failover.toml` has a hub with 6,000 peers, 400 of them gateways without UDP and with 1% loss. Other work kept
the machine's load between 37 and 130 on 32 cores. The order of the faults changed between the runs, and the full disk came last.

| build | violations | longest gap: 20 ms flows; slower ones; TCP |
|---|---|---|
| before, two runs | 100 | 7.97 s; 8.92 s; 9.48 s |
| | 114 | 8.06 s; 7.97 s; 7.13 s |
| the query | 4 | 1.79 s; 7.65 s; 1.45 s |
| also the redial, the stalled stream and waiting frames, three runs | 2,781 | 5.81 s; 5.83 s; 6.05 s |
| | 0 | 1.34 s; 2.10 s; 1.09 s |
| | 0 | 1.32 s; 2.27 s; 1.39 s |
| all but the refused key, two runs | 1 | 1.34 s; 4.04 s; 1.40 s |
| | 1 | 1.38 s; 2.36 s; 2.38 s |
| the same, at a higher priority | 0 | 1.20 s; 2.01 s; 1.63 s |
| all | 2,927 | 3.70 s; 7.92 s; 7.09 s |
| all, two runs at a higher priority | 0 | 2.05 s; 2.01 s; 1.48 s |
| | 0 | 1.20 s; 1.31 s; 1.33 s |

In the two runs with thousands of violations, flows that use no relay stopped too. We attribute that to a hub without CPU, with no proof
but the runs at a higher priority. A gap of 2 s on a 1 s flow is two lost packets. The 2.05 s on a 20 ms flow came during the full disk, and
was not traced.

## What remains

An idle gateway is unreachable if its home goes silent before it has noticed a dead standby (`bugs/unnoticed-standby-failure.md`).
