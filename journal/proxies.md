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

So only one design has numbers. Handshakes do limit a failover, as the last section shows, which is the case for the second.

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
direct runs have too. These three were designed in from the start, and not measured apart:

- **The fan-out releases a proxy's sessions together.** In the order of node IDs, each millisecond would put a partly filled
  packet on each of 80 connections.
- **The controller aligns a proxy's heartbeats.** 75 nodes that each send one in 2 s never share a packet by chance.
- **A LAN uses two of its proxies.** With all ten servers of a site, 2,000 connections would each carry 15 nodes and their own pings.
  In practice 660 proxies had sessions, and not 400: a node stays with the proxy that it found while the site was enrolling.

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
handshakes. The two changes were not measured apart. What remains is 0.3 to 0.5 s until a proxy gives up, and then three
round trips for each session. Gateways wait 0.7 s for a prompt.

A controller that stops hearing a proxy only prompts its nodes. Closing their sessions would turn each stall of a busy server into
hundreds of handshakes. With a tenth of the proxies silent, the worst p99 was 577 ms.
