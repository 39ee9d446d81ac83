# A saturated relay connection pauses other flows

**Found by** a model tester.

**Symptom.** A node without UDP had a link of 128 kbit/s that other traffic saturated. A TCP connection with short requests paused for
26 s.

**Causes.**

1. Every 0.5 s or more, the queue dropped all frames that had expired, with the requests, acknowledgements and probes among them. The
   connection's retransmission timeout doubled with each loss.
2. `TCP_NOTSENT_LOWAT` did not bound the backlog. Linux checks it only for a new buffer, and appends up to 64 KiB to the last one. A relay's
   socket held 88 kB, or 5 s.
3. A backlog looks like a failed relay. The tunnel moves, and the link then carries a backlog from each relay. Each loss in one of those
   connections holds its frames back for a round trip of over 1 s.

**Fix.** Frames of up to 320 bytes expire after 2 s, may take half of a write, and have 64 more entries in the queue. Their order stays.
Writes end with `MSG_EOR` once in 2 KiB.

The table has the longest echo in seconds, in runs of 60 s with three controllers, on a busy machine. The link queued 1 s.

| other traffic | before, two runs | after, one run | over UDP, one run |
|---|---|---|---|
| one upload | 3.8 to 6.0 | 2.5 | 2.0 |
| four uploads | 12 to 23 | 2.9 | 2.8 |
| 200 kbit/s of UDP, outbound | 28 to over 40 | 9.7 | 14 |
| one download | 4.1 to 4.7 | 6.7 | 1.2 |
| four downloads | 11 to 36 | 12 | 2.5 |
| 200 kbit/s of UDP, inbound | 37 to 38 | 12 | 2.6 |

The third cause remained until the fair queue below. With UDP, the same test saw no late echo in 40 s.

**Failed attempts.** A tunnel ignored probes through another relay while its own had delivered within 400 ms, and answered them on its own
relay first. In downloads it still moved 12 to 29 times a minute, with pauses of up to 22 s, because the stalls last longer than that. A
longer preference would delay the failover from a failed relay beyond 2 s. Neither change was kept.

A later attempt sent small frames ahead of large ones, with writes and a `TCP_NOTSENT_LOWAT` of 1 KiB. The table has the longest echo in seconds,
in runs of 60 s beside two transfers, with a queue of 0.5 s. Each cell has one run with one controller, and then two with three.

| version | upload | download | both |
|---|---|---|---|
| current, BBR | 2.9; 3.8, 10 | 3.3; 4.5, 7.1 | 7.7; 6.2, 7.7 |
| current, CUBIC | 2.7; 3.3, 4.8 | 3.6; 3.2, 6.9 | 5.7; 8.3, 15 |
| small frames first, BBR | 1.7; 1.5, 2.2 | 4.2; 5.8, 6.6 | 7.3; 5.5, 5.7 |
| small frames first, CUBIC | 0.9; 0.8, 0.8 | 1.8; 1.4, 2.7 | 2.6; 3.0, 3.6 |
| over UDP | 1.0; 1.2, 1.6 | 1.1; 1.2, 1.2 | 1.9; 1.8, 2.2 |

One controller rules out the third cause, so a fix for that cause alone cannot meet the limit. The best version still exceeds it. It also
reorders the packets of one flow, needs a write for each large frame, and gives up BBR, which keeps a deep queue short for generations
(`../relay-routes.md`). It was not kept.

**Tests.** In `ceview-proto`, these failed without the fix: `small_frames_outlive_the_large_ones_of_a_saturated_connection`,
`a_queue_that_large_frames_have_filled_takes_a_small_one` and `a_stalled_connection_holds_few_unsent_bytes`.

**Cost.** A backlog has up to one partly filled segment for each 2 KiB, also on an agent's other connections. The rate on a fast link was
not measured.

## A queue for each flow

Both earlier attempts left TCP free to fill the link's queue until it dropped a segment, and every flow then waited for the retransmission.

**Fix.** Two parts, which were measured only together.

- A send window keeps the backlog in the sender. It is what the kernel has counted as acknowledged in the last 300 ms. Credits from the receiver would
  need both ends upgraded and a frame in return. The kernel's counters need neither, but have to be polled, and show only the first hop through an HTTP proxy.
- The backlog is a fair queue. The flow's label takes the lowest byte of the frame's nanosecond timestamp, so no frame grows and a relay of 0.4.0 accepts it.
  A relay reads it only from agents with the capability, because random labels would reorder the others' flows.

Pings and queries are a flow of their own, so a backlog no longer looks like a failed relay.

A horizon of two round trips and 100 ms alone would yield to any queue that another program keeps on the link, as every limit by delay does. The minimum of 300 ms
tolerates more, and still fits the test's queue of 0.5 s. Beyond it a relayed transfer does yield. That case, and the rate on a fast link, were not measured on real sockets.

**Tests.** `a_saturated_link_without_udp_delays_no_other_connection_beyond_the_limit`, which was an expected failure, passes: no echo took 2 s in 120 s beside
two transfers in each direction. `a_transfer_fills_the_link_and_queues_under_half_a_second` runs the window on a model of a link, and
`each_flow_has_its_own_queue_at_the_node_and_at_the_relay` follows a label through the relay.

## The window overshot

**Found by** CI, where the test on real sockets failed in about 1 of 4 runs under load.

**Trace.** 20 runs logged every frame, inner segment and window, with `ss -ti` and a capture at the router. The link dropped 43 to 80 packets in each
direction of each run.

1. The window was 7 kB on a link that delivers 4.8 kB in 300 ms and queues 8 kB. After a loss, or a queue on the return path, acknowledgements arrive in a burst,
   and the window took that for the link's rate. It then kept its size, because the connection emptied between two samples. One write of 7.7 kB overflowed the queue.
2. Each such pause looked like a failure. The node sent a full segment to each of three relays, which caused more drops, and the tunnel moved 20 to 60 times in a run.
3. A request waited for a full window in each direction, for up to 0.6 s.
4. In 1.6% of runs, by calculation, the echo has the label of a transfer. With that forced, and the other fixes, the worst echo was 1.3 to 1.6 s.

**Fix.**

- The window grows only to the largest recent flight, times the horizon, divided by the longest recent delay. A write counts as delayed from the time of the write.
  The second cause then had no trigger, and its code is unchanged.
- Small frames may exceed the window by 2,000 bytes.
- The horizon is 250 ms.
- A flow takes the first of four labels that no other flow has used for 2 s.

| version | runs | median echo, s | worst echo of a run, s | drops in a run |
|---|---|---|---|---|
| before | 20 | 0.54 to 0.86 | 1.67 to 2.78 | 97 to 148 |
| bounded growth, 300 ms | 8 | 0.47 to 0.52 | 0.90 to 1.20 | 0 to 1 |
| and small frames | 8 | 0.35 to 0.48 | 0.79 to 1.28 | 0 to 2 |
| and 200 ms | 8 | 0.24 to 0.26 | 0.59 to 1.10 | 0 |

The rows of 8 runs omit their first 20 s, in which the shared machine had a load average of 300 and all processes paused for up to 2 s.

**Result.** 200 runs of the test's workload, 20 at once, in a development build on a shared machine. They recorded every echo instead of stopping at the first late one.

| worst echo of a run | runs | least | median | 90% | most | 2 s or more |
|---|---|---|---|---|---|---|
| before, with tracing | 20 | 1.67 s | 2.1 s | 2.53 s | 2.78 s | 14 |
| after | 200 | 0.53 s | 0.70 s | 1.06 s | 2.81 s | 8 |
| after, without one batch | 180 | 0.53 s | 0.68 s | 0.80 s | 1.06 s | 0 |

In that batch, all 20 runs had their worst echo in the same 9 s, in which the machine was so overloaded that the inspected run's controllers lost their leader.
So the test still fails if the whole machine stalls. The test itself passed 24 of 24 runs, 8 at once.

**Cost.** The rate of two echoed transfers in kB/s, in three runs of 40 s each. A userspace delay line gave the round trip.

| link | before | after |
|---|---|---|
| 128 kbit/s, the mean of the runs above | 7.5 | 8.0 |
| 50 Mbit/s, 10 ms | 4,463 to 4,933 | 4,169 to 4,635 |
| 10 Mbit/s, 300 ms | 429 to 680 | 557 to 631 |
| 5 Mbit/s, 100 ms, 1% loss toward the node | 388 to 404 | 364 to 379 |
| 2 Mbit/s, 60 to 210 ms | 166 to 172 | 90 to 145 |

Jitter near the horizon stops the window's growth. Two earlier runs of 30 s, with the same window rule, had 109 to 143 before and 158 to 161 after on the last link, and 521 to 529 against 275 to 470
on the distant one. So both figures are uncertain.

**Tests.** `a_burst_of_acknowledgements_does_not_lengthen_the_queue`, which fails without the bound on growth, and `active_flows_with_colliding_hashes_keep_distinct_labels`.
