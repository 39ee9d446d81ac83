# Traffic that does not disturb what it measures

## Problem

The freight workload sends 187,000 probes a second on 113,000 flows, and each allowed one is echoed.
The generator shares the cores with the nodes whose latency is the result, and the checker needs every
send and delivery.

## Options

**A socket, a task and a timer for each flow** is how an application would do it. It would mean a TCP/IP
stack on each of 40,000 nodes, and two more task wakeups in each direction. It was not built for UDP.
The 200 TCP connections do work this way, through the public socket API, because retransmission and
connection state across a renumber are what they test.

**One sender thread for each host, and an echo on the node's own task** is what UDP uses. Flows of one
interval sit in an array sorted by a seeded phase, and a cursor cycles through it, so there is no heap
and no timer for each flow. Up to four flows of a node share a batch. The packets enter and leave at the
packet port, so the filter, translation, WireGuard and the UDP socket are all real.

`perf` on the two hosts of `freight.toml --scale 0.1`, for 6 s of steady traffic (dev profile, machine
load about 70, 10,724 samples): the sender threads had 4.0% of the samples, kernel time included, and
the history writers 0.1%. Functions of the lab and the checker on any thread had 2.8%, the largest
being the link shaper at 0.8%.

## What went wrong

**The generator doubled the peering requests.** At first a flow without replies looked its
destination's name up once a second, to find new addresses after a renumber. At first contact no flow
has replies, so each asked for its peering by name as well as by address. In the one 40,000-node run of
that version, on a machine with a load of 85, 76,256 flows had no reply after 27 s. How much of that the
lookups caused was not measured. A flow now looks up only after its node has seen an address change.

**Queueing time was always zero.** The lab waited for a queued change with one long poll, so the
history had no read that showed it still queued. A cellular run had a change with a node p99 of 16.9 s
and a `queued_ms` below 1. The same reads bound which rules may be in force, so the check of P2 was also
more lenient than necessary. The lab now lists the open changes every 100 ms while one is queued.

**A gap needs an owner.** Two early runs had gaps of 232 ms. Separating the intervals between sends
from those between deliveries, in one of them, showed that the sender thread was on time, and that every
node of the host stalled for 110 to 150 ms during the key rotation. The report now has
`probe_sender_max_delay_ms`. On a machine with a load of 70 it reached 129 ms, so gaps measured there say
little about the product.

## What a flow does about addresses

A flow keeps its first source and destination address for as long as it gets replies, as a long-lived
application would. That exercises R16 on every tunnel after a renumber. Flows with `retired_by` do the
opposite: each probe has a new source port and goes to the old address, and must stop arriving.
