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

## A gap of 32 s passed

A 40,000-node cellular run reported a TCP gap of 32 s and no violation. The run of losses above is five
packets for a stream on a 1% link, and I had priced it with RFC 6298's timeouts: 1 s, doubling, 31 s in all.
The stack does not use those timers, and a checker should not pay for a sender's backoff in any case. A loss
now costs one probe timeout of RFC 8985, two round trips and 25 ms, so that link has 3.2 s. In the new audit
at 40,000 nodes, with up to 3% loss and a round trip of up to 360 ms, the longest TCP gap was 1.8 s.

After an outage a stream had as long again as the outage to recover. My first correction was a quarter of the
time without progress, which was the stack's own backoff. A second reading showed that this was looser than
before for a long outage followed by a short one. The stack then capped its probe interval at 1 s, and the
allowance is gone.

## The other exemptions

I then read every condition that skips a check. Most had a start and no end. Each row has a test.

| what passed | now |
|---|---|
| A key retired early, if the straggler was cut off at any later time. The fixture of a passing test did this: it retired at 32 s, with the deadline at 40 s | The cut-off has to be due by the retirement |
| An early retirement, if the owner had restarted since its switch | The switch outlasts a restart |
| Any cut-off after a first, justified one; a cut-off by the deadline of a finished change; one at a third of the lease | Each sighting needs its own fault and an open deadline, or half the lease |
| Any snapshot after one cut-off, and any lost acknowledgement after one old disk | The reason has to be newer than the last resync or acknowledgement |
| Forwarding from a stale snapshot after an old disk | The node needs the newest generation at its restart (R19) |
| A UDP flow that took all of `recovery_timeout`, up to 40 s, while its tunnel worked | 2 s from another flow's first reply |
| A TCP reset between the end of an outage and the first delivery | Only after a restart, a cut-off or a lost lease |
| An old address that never worked, which also made its retirement check vacuous | P3 holds for it until an end retires it |
| A packet sent under an old rule and delivered at any later time | Within 2 s and the links' delay |
| Traffic of a revoked node through a peer that had applied the revocation; a revocation that never completed | Both fail |
| A straggler that caught up only at the end, or kept a retired key; an aborted renumber that left new addresses | Due `recovery_timeout` after its return |
| Any delay of any node for `recovery_timeout` after a controller had been silent for 9 s | The delay itself is at most `recovery_timeout` |
| A rule change that was stuck while any one node was down | It takes two (R8) |
| Everything about a node that was revoked later in the run | Judged until the revocation |

No recorded run of the 19 quick fault scenarios, with two seeds each, broke a promise under these rules. One
rule was too strict: an abort may retire the new addresses without a peer that never switched (R14). The new
audit was the first run to abort with such a peer offline.

These remain, because format 1 of the history does not record what would close them:

- A renumber may end as `enforced`, since `--manual-retire` is not recorded.
- Every node gets the mesh's shortest lease, and a deadline counts without its `grace`.
- R19 is judged only after an old disk, since `offline_start` is not recorded.
- A node whose process was killed and never restarted may have reached any generation.
- For `recovery_timeout` after its fault a node is not held to `enforced`, and after a lost majority no node is.

## Loading in parallel

On the audit's history (40,000 nodes, 27.8 million probe records, 289 MB, 9 files), 41% of the samples were in
`add_event`, which misses the cache for each record, and 23% in decoding. Each file now has its own thread and
tables, and merging mostly moves vectors. The reports are identical. With a load average of about 70:

| | load | check |
|---|---|---|
| one thread | 18.8 s, 13.5 s | 5.1 s, 3.8 s |
| a thread for each file | 4.0 s, 3.6 s | 3.9 s, 4.0 s |

## Stricter verdicts, and format version 2

A review listed what the checker could not see. Each now has a falsified history in `tests/verdicts`.

| it accepted | now |
|---|---|
| a removed flow on any pair while its change was open, once overlap became the default | Either end's acknowledgement binds the pair, also after an old disk, and the change must list the pair. A datagram is judged at its receiver by the time of delivery, not of sending |
| any open change while any node was away, and any renumber at `enforced` | Each change needs an unbroken chain of excuses: a step of its own, an approval, a controller fault, or the absence of a node that the reference rules relate to it |
| a cut-off that never came | Absences excuse nothing after the deadline and `grace`, or after the lease |
| a key dropped by a snapshot | Judged like a retirement, against a lower bound of the generation that peers needed |
| the longest plausible run of losses in every gap | Only losses that the emulation recorded in that gap |

**A fixed time limit for each change was rejected without building it.** A hub with 9,000 peers can
need longer than any `recovery_timeout` while it makes steady progress, and that is speed, not a broken
promise. So each node's step restarts the clock, but only until the deadline.

**Counting losses alone would have been weaker than before.** A lost datagram is encrypted, so it shows its
tunnel and not its flow. A 1 s flow beside a 20 ms flow at 3% loss would be credited with about three
losses a second, which excuses any gap. The old statistical bound therefore stays, as a cap.

**A restore is renumbered away.** It reuses generations and change IDs, on which every check relies. One pass
at load time adds an offset to what follows it and inserts a rule change back to the backup's policy.

**Two false alarms.** A node that missed a renumber and its reversal never changed its address; addresses
are now compared with the reference plan, which also verifies shuffled ones. A disk from before a completed
rotation needs a replacement token; the lab now requires the refusal and then issues one.

## A backlog at the receiver

A 40,000-node run on an overloaded machine had 108,219 gaps, and 20 violations of P5: datagrams that arrived while their sender's
rules denied them. The checker assumes that a packet passed its sender's filter at most 2 s before its delivery. Either a sender had
emptied a queue without filtering it, or that assumption was wrong. The other deliveries of the two receivers decided it.

| receiver | the datagrams in question | the rest of their burst |
|---|---|---|
| `central-9` | 3, aged 2.8 s, sent 0.5 s before the sender applied the removal | 68 datagrams from 64 senders within 60 ms, none younger than 2.7 s |
| `central-3` | 17, aged 24 s, sent 5 s before the sender's first removal | one burst every 5 to 6 s; this one had 495 datagrams from 248 senders, none younger than 18 s |

So the queue was the receiver's, and both filters had allowed each datagram when they saw it. Inferred from the code: the datagrams
waited as batches for a decryption job, which comes after the limit on a datagram's age.

Trusting the time of sending would accept any sender that leaks a queue. The checker instead takes the age of the newest datagram in the
burst, if that has at least 8 senders, and moves only the earliest time of the sender's filter back by it. A sender that empties a queue
also sends its newest packets, so it gains nothing. The receiver's filter, revocations, retirements and completed changes are judged as
before. The same history then has no violation of P5, and the same gaps.

A second model, which wrote neither the checker nor this allowance, read it. It cannot hide a violation of P2: the rules in force, the
receiver's filter at the moment of delivery and the lists of open pairs are all still judged without it. The sender's time never moves
before the application's send, so a datagram sent after the sender's acknowledgement still fails. What it can hide is narrow: a sender
that empties a queue without filtering it again, into a receiver that allows the flow, within 20 ms of at least seven other senders
whose datagrams are all old too. That is a violation of P5 at the sender only. The allowance stays.
