# Pacing the fan-out

The pings, the loss probe and the window of 900 below were replaced in 0.3.0: see `control-packets.md` and
`overload-simulation.md`.

## Problem

A rule change for 38,000 nodes had a p99 of 83 ms on one machine, and 676 ms on 56. Each controller wrote one segment
to each of 7,600 connections, into an interface that queues 2,000 packets. No congestion window limits that sum, and
Linux retransmits a lone segment after 200 ms.

All figures are from virtual machines with a userspace network and a 1,500-byte MTU, whose speed varies between runs.

## The limit

`cargo run --release -p ceview-lab --example broadcast` sends 120 bytes to each receiver, from one thread. The p99 until
the reply, in ms, over three trials:

| window | TCP, 7,600 on 19 machines | UDP, the same | TCP, 8,000 on 50 machines | UDP, the same |
|---|---|---|---|---|
| 128 | 299-307 | 224-238 | 516-549 | 406-435 |
| 512 | 133-152 | 142-159 | 270-279 | 205-335 |
| 1,024 | 139-274 | 2-6% lost | 218-234 | 171-193 |
| none | 297-496 | 35-42% lost | 319-522 | 27-43% lost |
| 1,024, with most replies deferred | 94-98 | 93-95 | 141-165 | 134-150 |

So one machine reaches 8,000 nodes on 50 others in 135 ms at best.

## Designs

The queue is first in, first out, so one node's receipt covers all earlier messages. Every 16th message carries a `Ping`,
which the node answers without waiting for its disk. Offline nodes therefore hold no part of the window.

One controller and 8,000 nodes on 50 machines, the p99 of six changes in one run each:

| design | median | range | until `enforced`, median |
|---|---|---|---|
| paced TCP, window 512 | 225 ms | 205-248 | 250 ms |
| datagram push with TCP behind it, window 512 | 201 ms | 189-304 | 219 ms |
| window 512, acks deferred by 150 ms | 160 ms | 117-189 | 340 ms |
| **paced TCP, window 900** | 159 ms | 146-308 | 177 ms |
| window 900, acks deferred by 60 ms | 189 ms | 156-219 | 313 ms |

The push is the commit "Push small updates as datagrams, with TCP behind them". It gains a tenth, needs the same pacing,
adds a second path into the view, and does not reach nodes behind NAT. It was not run with the wider window. Deferred
acks move the cost to `enforced`. A window over 900 would not fit the usual queue of 1,000 packets.

Loopback connections are not paced: they cross no queue, and late receipts there only show busy nodes.

## At 40,000 nodes

`freight.toml` on the same 56 machines of 8 cores, one run each, with the other changes of this release:

| | 0.1.0 | paced |
|---|---|---|
| rule change for every node, p99: median and range of 12 | 432 ms (349-867) | 231 ms (208-270) |
| packets dropped by each controller, enrollment included | 92,000-115,000 | 7,000-18,000 |

A second run on other machines had 262 ms (237-424). That is about the bare paced TCP broadcast's time on 50 machines, and over the target of 200 ms. More replicas would shorten it.

## Two wrong versions

A fixed window is slow for distant nodes: 900 messages for each 90 ms. The pacer therefore also assumes a drain rate,
which it derives from receipts less their round trips.

1. The first version applied that rate whatever the receipts said, and took each round trip from the kernel at admission,
   in the enrollment storm. At 40,000 nodes each controller still dropped 41,000 to 77,000 packets, and the p99 was 530 ms.
2. The second measured round trips with pings, and trusted each node's own. Busy nodes had minimums of 10 to 50 ms on a
   2 ms network, so the rate came out at 200,000 a second, four times the truth. Changes took 111 to 254 ms, with last
   nodes at up to 756 ms. The shortest of the last 16 round trips removed the drops from the fan-out.

## A lost last segment

If the node's TCP has not acknowledged an update after 50 ms and 1.25 round trips, a `Ping` follows it. Its selective
acknowledgement reveals the loss. `TCP_RTO_MIN_US` would do the same in one line, but only from Linux 6.15. The gain
was not measured by itself.
