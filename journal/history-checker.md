# The history checker

## Problem

A run of 40,000 nodes produces tens of millions of probe records in many processes, some of which are
killed. The verdict has to be exact enough to see a hole of a few milliseconds, must not use the product's
filter, and must not let the product decide who counts as live.

## No join of sends and deliveries

The first plan was a sequence number in each probe and a join. Instead the payload carries its send time,
and the receiver records it. One record then holds the whole interval in which the packet can have passed the
two filters. A killed sender can lose its last 100 ms of records and its deliveries are still judged, and a
TCP chunk that waited in a buffer is judged by the same rule. Times are stored as differences, which makes
8.4 bytes a record.

Measured with `cargo bench -p ceview-checker` (40,000 nodes, 100,000 flows, 24 changes that affect every node,
40.2 million probe records, 338 MB), on one thread of a machine with a load of about 85:

| run | load | check | peak memory |
|---|---|---|---|
| 1 | 10.4 s | 2.2 s | 1.28 GB |
| 2 | 11.5 s | 2.5 s | 1.29 GB |
| 3 | 9.3 s | 1.8 s | 1.29 GB |

A two-pass streaming design would need less memory. It was not built, since this is fast enough and
simpler.

## Which rule sets are in force

"Allowed by any policy of the run" would miss a removed flow that keeps passing, and "allowed by the last
enforced policy" would blame stragglers that R8 permits. The checker uses two bounds, and a packet must satisfy both:

1. Mesh-wide, from the operator's side only: from the last complete change to the last one that may have
   started. This is P2.
2. Per node, from what each filtering end says it has applied. A packet that passes an end after it recorded
   the removing generation means that the record was early. This is the cross-check of `node_p99_ms`: a node
   cannot improve the figure by reporting early without failing the run.

A sender that skips its egress check still acknowledges, and that ack completes a change under R8. The mesh-wide
lower bound therefore cannot apply to it. This is a real limit of R8 and not of the checker: against a
compromised sender, a rule change is effective when the receiver has applied it. Revocation counts only peers
for that reason.

**A wrong guess.** The first version failed a run if change k+1 started while the API still showed k as
open. Reading the state machine showed two legitimate cases: the next change waits until nothing removed can
flow, which can be earlier than `complete`, and an `--overlap` change also releases the changes queued before
it. R9 is now judged by traffic alone: once k+1 has started without that release, nothing that k removed may
be delivered.

## When a flow must flow

The limit of 2 s applies from the first delivery on. Before it, and after a fault, `recovery_timeout` applies,
and its clock stops while an end that needs a lease or a peering cannot reach the controllers.

A gap between deliveries overstates an outage by up to two probe intervals. At one probe a second, a single
lost datagram is a gap of 2 s, and two prove an outage of only 1 s. Slow flows get those two intervals; the
20 ms flows, which `max_gap_ms` covers, get none.

The link shaper sees only ciphertext, so it cannot say which probe it dropped. The checker allows the longest
run of losses that the declared loss rate produces with a probability of 10⁻⁹: 4 probes at 1%.

The window ends at an explicit event and not at the last send. A stalled TCP stream stops sending, so the last
send would have hidden exactly the stall that matters.

## Literals and renumbers

Translating literals as the product does would copy its logic. The checker instead resolves a network to a set
of nodes when the policy is submitted, from its own table of addresses under each plan. R10 then needs no
code: the set does not change, and a wrong translation shows as a gap or as a forbidden delivery.
