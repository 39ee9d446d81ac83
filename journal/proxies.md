# Proxies for control sessions

## Problem and roofline

A rule change for 38,000 direct nodes is 15,200 packets on each of five controllers, and no tuning removes them
(`control-packets.md`). 31,000 of those nodes share a LAN with a server. Their updates are about 125 bytes each with TLS and a
frame header, so ten fit in a packet: 640 packets for each controller, and 1,400 more for its gateways. At 40,000 to 80,000
packets a second that is 25 to 50 ms. Three regions add 30 ms for the commit, and 15 to 60 ms to reach the followers and their nodes.

## Designs

| design | result |
|---|---|
| Each node's own TLS stream, multiplexed | Built. The controller's and the node's sessions are unchanged, and a proxy holds no secret |
| Messages sealed under keys that every replica derives | Not built. It would save the handshakes of a failover, and encrypt a shared delta once |
| A proxy that caches deltas and merges acknowledgements | Rejected: it could acknowledge for a node |

So only one design has numbers. The last section says what the second could gain at most.

The multiplexer is our own, in 300 lines. An order among streams and writes that are batched across them are the point here,
and we knew of no library with both. None was measured.

## Gains

`freight.toml` on 56 virtual machines of 4 or 8 cores in three regions, with the same placement, one run each:

| | 0.2.0 | direct | proxies |
|---|---|---|---|
| every node: p99 of the median change | 524 ms | 351-484 ms | 119 ms |
| the same until `enforced` | 1,328 ms | 583-1,000 ms | 282 ms |
| worst in a transition: p99; last node | 2.3; 5.3 s | 0.99-1.5; 1.4-1.5 s | 0.22; 0.23 s |
| rotation `enforced` | 10.3 s | 4.7-5.1 s | 2.2 s |
| packets for each node in the rotation | | 22.5-23.6 | 10.0 |

About 30 to 60 ms of the first row is the read index that a rule change no longer waits for (`api-submission.md`), which the
direct runs have too. These three were designed in from the start:

- **The fan-out releases a proxy's sessions together.** In the order of node IDs, each millisecond would put a partly filled
  packet on each of 80 connections.
- **The controller aligns a proxy's heartbeats.** 75 nodes that each send one in 2 s never share a packet by chance.
- **A LAN uses two of its proxies.** With all ten servers of a site, 2,000 connections would each carry 15 nodes and their own pings.
  In practice 660 proxies had sessions, and not 400: a node stays with the proxy that it found while the site was enrolling.

Each was then switched off alone, in one run on the same 56 machines as three runs with all of them:

| | p99 of the median change | packets for each node in the rotation | connections |
|---|---|---|---|
| all three | 131, 130, 129 ms | 7.5, 7.4, 7.2 | 12,920-13,090 |
| sessions released in the order of their IDs | 142 ms | 7.6 | 12,775 |
| heartbeats not aligned | 122 ms | 9.9 | 12,725 |
| every server of a site carries sessions | 152 ms | 9.5 | 18,641 |

So the first gains about 10 ms, the second a quarter of the packets and no time, and the third 20 ms and a fifth of the packets.

## Discovery

| option | result |
|---|---|
| A node's peers that are proxies | Needs no message, but depends on the policy, and is empty during enrollment |
| The whole list in the cluster description | 2,000 addresses on every metered link, after each change |
| The controller offers a few, by address | Chosen. The directory is derived outside `apply`, once a second |

Many sites use the same private prefix, so proxies behind the node's own NAT come first. A wrong offer costs a dial, with a backoff.

## A proxy can only delay

On a direct connection any byte shows that the controller works, and the timeout grows with the round trip. A proxy could use
both: release old messages slowly, and lengthen the timeout by answering late. So through a proxy a node has one heartbeat in
flight, only a marker after its answer counts, and the timeout is fixed. `hostile-proxies.md` has what the simulation found besides.

## Failover

A follower was paused during a rotation, with six rule changes in the next 2 s. One run each:

| | p99 of the six, ms | moves | busiest controller |
|---|---|---|---|
| proxies move to the nearest controller; 32 handshakes at a time for each | 842-1,381 | 21,301 | 18,007 nodes |
| to any controller, by rank; 256 at a time | 219-939 | 9,232 | 10,734 nodes |

The first sent a whole region to its other controller, and a site with 570 sessions on one proxy needed 18 rounds of
handshakes. Measured apart later, 32 handshakes at a time gave 201-903 ms and 256 gave 170-948 ms, so the choice by rank is the whole
gain. What remains is 0.3 to 0.5 s until a proxy gives up, and then three
round trips for each session. Gateways wait 0.7 s for a prompt.

A controller that stops hearing a proxy only prompts its nodes. Closing their sessions would turn each stall of a busy server into
hundreds of handshakes. With a tenth of the proxies silent, the worst p99 was 577 ms.

## Do handshakes or TLS state limit us?

`cargo bench -p ceview-proto` opens 10,000 sessions in memory, and counts the CPU time of the controller's end. Three alternating runs on a
busy machine, where the same binary's handshake varied between 192 and 272 µs:

| for each session | rustls's connection | only its ciphers (`controller-memory.md`) |
|---|---|---|
| idle state, with the framing | 8,083 bytes | 1,480 bytes |
| handshake | 246, 222, 228 µs | 262, 240, 262 µs |
| its bytes up; down | 448; 770 | 448; 770 |
| a short message and its answer | 2.5, 2.9, 2.5 µs | 2.0, 2.3, 2.5 µs |

The following is arithmetic on those figures, with 0.25 ms for a handshake.

**Capacity: no longer.** TLS state was 65 MB of a controller with 8,000 sessions. It is now 12 MB, of about 280. An update to all of them
and their acknowledgements take 20 ms of CPU time in TLS and framing, spread over up to 8 threads. Encrypting a shared delta once could
save a part of that half which sends.

**Failover: not the computation, but one round trip.** When one of five controllers fails, each other one gets 2,000 handshakes. That is
0.5 s of CPU time, or 63 ms on 8 cores, and 1.5 MB to send, about 1,300 full packets or 30 ms of its interface. Sealed messages would
save these, which overlap, and the first of the session's round trips, up to 60 ms in three regions. They would not save the 0.3 to 0.5 s
until a proxy gives up, the admission, or a gateway's 0.7 s until its prompt. So of the 0.96 s that a paused follower cost, they could
remove about 0.12 s, and the target of 0.7 s would still be missed. We did not build them.

The computation would be the limit with many sessions on few controllers. At 400,000 nodes on five, each survivor would need 5 s of CPU
time. On 24 controllers it needs 0.2 s.
