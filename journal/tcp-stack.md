# The userspace TCP stack

## Problem

The agent needs TCP without root. smoltcp is the only Rust stack that can both dial and listen on
a stream of IP packets, but it was written for microcontrollers:

- Each packet scans every socket of its interface, and a listener has no backlog.
- Buffers have a fixed size, chosen when the socket is created.
- It ignores SACK blocks, and its retransmission timeout is at least 1 s.

A hub has 10,000 connections, a truck has 1% loss, and P3 allows no gap over 2 s. All figures below
are from `cargo bench -p ceview-stack`. The lossy links run for 60 s of virtual time with three
seeds, so they do not depend on the machine's load. The hub runs in real time on a busy machine.

## Many connections

Each connection has its own smoltcp interface with one socket. A hash table demultiplexes, a queue
holds the connections that have something to send, and one ordered set holds their deadlines. A SYN
creates the socket, which gives a real backlog. UDP and ICMP do not use smoltcp's sockets at all.

Opening 10,000 connections took 0.19-0.33 s. One stream, with both ends on one core and no
encryption, ran at 7.7-10.1 Gbit/s alone and at 4.5-10.3 Gbit/s beside them, in three runs. The
spread is the machine's other load; the order of the two figures changed from run to run.

Buffers are anonymous mappings, so a 1 MiB buffer costs nothing until it is touched. That was not
enough, because a ring buffer walks through all its pages. Returning the pages of drained buffers
after 1 s fixed it:

| memory for each end of 10,000 connections | mapped buffers | and pages returned |
|---|---|---|
| just opened | 1.3 KiB | 1.8 KiB (includes the loss recovery below) |
| 3 s after 100 kB on each | 65.8 KiB | 2.3-2.8 KiB |

## Loss

Mbit/s, with the longest gap between reads. Loss applies in both directions. A bottleneck has a
20 ms queue, and loses packets only when that overflows.

| link | smoltcp with CUBIC (82ce746) | + RACK-TLP | + split acknowledgements |
|---|---|---|---|
| 20 ms, no loss | 360 | 360 | 416 |
| 20 ms, 0.1% | 5.1-5.9, 1.0 s | 7.1-8.0, 85 ms | 18.8-19.6, 85 ms |
| 20 ms, 1% | 1.1-1.5, 3.0 s | 2.9-3.1, 114 ms | 5.7-6.3, 152 ms |
| 20 ms, 5% | 0.14-0.18, 6.0 s | 1.4-1.5, 220 ms | 2.3-2.4, 330 ms |
| 90 ms, 1% | 0.43-0.60, 1.1 s | 0.67-0.75, 385 ms | 1.4-1.6, 500 ms |
| 90 ms, 1%, up to 10 ms of jitter on each packet | 0.70-0.85, 1.2 s | 0.65-0.70, 325 ms | 0.73-0.79, 398 ms |
| 20 ms, 100 Mbit/s bottleneck | 32, 1.0 s | 95, 41 ms | 96, 41 ms |
| 90 ms, 10 Mbit/s bottleneck | 2.6, 1.1 s | 5.7, 166 ms | 6.5, 167 ms |

Plain smoltcp breaks P3 at 1% loss. It also stalls for 1 s on a link with no random loss at all,
whenever a full queue drops two packets of one window, which we had not expected.

**RACK-TLP** (`tcp/recovery.rs`) keeps a copy of each unacknowledged segment, and retransmits from
the SACK blocks and on its own probe timer. It reports one loss per window to smoltcp's CUBIC. A
lost SYN is repeated after 200 ms.

**Split acknowledgements.** We expected RACK-TLP to reach the limit of loss-based congestion control,
1.22 x MSS / (RTT x sqrt(p)) = 6.05 Mbit/s at 20 ms and 1%. It reached half. smoltcp grows its window
per acknowledgement, and our receiver sends one for a whole batch. Feeding smoltcp one per covered
segment closed the gap.

**Reordered acknowledgements.** The link with jitter had gained nothing in rate. The fault was ours:
we replaced an old acknowledgement number with the newest, which turned each reordered pure
acknowledgement into a duplicate, and three of those cut the window. Dropping them instead raised
that row to 1.1-1.3 Mbit/s with gaps of at most 244 ms, and left the other rows within 7%.

Options that were not built:

- Running smoltcp's clock faster shortens its timeout, but still restarts from one segment after each
  window with two losses, and distorts CUBIC's curve.
- No congestion control is faster under random loss, and floods a real bottleneck.
- A patched smoltcp would be cleaner than a layer around it, but it means carrying a fork.

## A 32 s gap after an outage

One of three cellular runs at 40,000 nodes had a gap of 32 s on one connection, and its history was not
kept. The number suggested five doublings of smoltcp's 1 s timeout, which was wrong. An echo test with
1,800 outages found nothing. With 18,000 outages of up to 140 s (`tests/outages.rs`) it found 36 gaps of
2-16 s, all just after a connection had resumed, and the longest after the longest outages. A cellular
run of 4,000 nodes with 1,500 more connections had one of 7.4 s.

Segments that arrived just before an outage are acknowledged after it, and each gave a round-trip sample
as long as the outage. The probe timeout and the reordering window both follow that estimate, so a loss
in the next few segments waited for a fraction of the outage. The same test showed a second hole: probes
backed off to a quarter of the outage, so a truck that was back stayed silent for up to 34 s.

| variant | gaps over 2 s after resuming | resumed after over 2 s |
|---|---|---|
| before | 36 | 8,854 |
| one sample for each acknowledgement, the shortest; probes at least once a second | 0 | not counted |
| and a sample counts for one probe timeout at most | 0 | 0 |

The last change does nothing for an echo, whose next samples repair the estimate. It matters to a
connection that falls idle after the outage, which has a test of its own. Discarding such samples was
rejected, because a path whose delay has really grown would never be measured again. The price of the 1 s
limit is one segment a second towards a dead peer, for at most 10 minutes.

## Slow links

A probe every second was a full segment, and the first ones came within milliseconds, because the handshake's
round trip says nothing about a queue. Eight connections filled a 128 kbit/s link with probes. The original's
acknowledgement was then taken for the probe's, which marked the rest of the window as lost.

Bytes in both directions for each byte of payload, from `tests/slow_links.rs`: eight connections, 128 kbit/s.
Headers and acknowledgements alone make 1.17. Each row includes the ones above it.

| variant | 2 ms, 0.4 s queue | 2 ms, 5 s queue | 300 ms, 2 s queue |
|---|---|---|---|
| before | 10.5 | 17.1 | 4.1 |
| a timeout sends one byte of a long segment; smoltcp's own timeouts send nothing; one tail loss probe for each round-trip sample | 4.2 | 3.3 | 1.6 |
| those probes double their interval, up to 1 s | 3.5 | 2.3 | 1.5 |
| samples up to 700 ms count in full | 2.8 | 1.6 | 1.5 |
| the same without the limit on tail loss probes (rejected) | 3.3 | 1.6 | 1.6 |

An acknowledgement of exactly that byte proves that the segment was lost, so the ambiguity is gone. RFC 6298's
unlimited doubling was not built: a truck that is back would stay silent for up to a minute. The price is one
more round trip when a tail loss probe is lost too. At 90 ms and 1% loss the longest gap rose from 295-299 ms
to 386-410 ms, at the same throughput.

## Many sessions on one link

After a 3 s outage, 400 sessions kept a link full for good, although it had three times the capacity that they needed. Behind a
full queue every short segment was probed before its acknowledgement came. A retransmitted segment gives no round-trip sample,
and each acknowledgement reset the backoff, so no session ever learned the longer round trip.

Packets a second 10-15 s after the outage, in `tests/outages.rs`: 100 sessions that need 300. The columns give the link's
capacity as a multiple of that, and its queue.

| variant | 1.5, 0.4 s | 2, 1 s | 3, 1 s | 3, 2 s |
|---|---|---|---|---|
| before | 1,486 | 1,608 | 2,113 | 1,939 |
| the interval doubles, up to 1 s | 981 | 1,179 | 1,547 | 1,448 |
| and is kept until the next sample | 470 | 600 | 300 | 300 |
| and a new segment postpones the probe | 478 | 530 | 300 | 300 |
| the old intervals; a probed wait doubles the next timeout, until the next sample | 565 | 650 | 300 | 444 |
| the same, and a sample lowers that timeout only to twice itself (chosen) | 306 | 314 | 300 | 300 |

Doubling was the obvious cure, and did not suffice here. Commit 12dec2b has the third row's design, which also resumed later
after a short outage and failed two tests. What mattered was the first sample: it moves the smoothed round trip by an eighth, so
forgetting the longer timeout then started the probes again. The limit of 1 s stays, and 3,000 outages had no gap over 2 s.
With both queues of a link full, that limit still doubles its load.

## One repair for each probe

`leader-partitioned-outbound.toml` failed once: a gateway returned after 35 s, its UDP flows resumed, and its TCP connection stayed silent
for 30 s. We first suspected the filter, because both addresses were retired meanwhile. Two stacks alone, with a round trip of 400 ms and no
loss outside the outage, stalled in about 4% of the seeds.

RACK ignores the acknowledgement of a retransmission that comes sooner than the shortest round trip, because it may be for an earlier copy.
If the path has become a millisecond shorter, that is every one. No segment was then marked as lost, and each probe repaired only the last
missing one, once a second. Such an acknowledgement now counts for the segment's first transmission, which is right for either copy.
30,000 seeds of that experiment then had no gap over 3.5 s. The seeded outages had missed it; their path has jitter and a fifth of the delay.

That was not all: the same flow failed again in `leader-paused.toml`. It now delivered at once, but one 64-byte segment in each round trip, so the
first new probe arrived after 22 s. Each delivery allowed one retransmission, and after an outage only one is in flight. The experiment had measured
gaps, and not the time to catch up. With 6,000 seeds in which the two directions return separately:

| until the backlog is echoed, s | median | p90 | p99 | worst |
|---|---|---|---|---|
| before | 4.3 | 11.6 | 31.6 | 42.9 |
| a repaired short segment allows two retransmissions | 4.2 | 5.5 | 30.9 | 42.9 |
| and a round trip may be a quarter shorter than the shortest so far | 4.1 | 5.2 | 6.1 | 8.3 |

## Faults in smoltcp 0.14

The seeded transfer test (loss up to 25%, reordering, duplicates, slow readers) and a reading of the
source found these. `tcp/adapter.rs` and `tcp/connection.rs` correct them from outside.

| fault | effect | found by |
|---|---|---|
| Unread data is discarded when TIME-WAIT ends | A reader that is 10 s behind loses the end of the stream | test, seed 9 |
| After a timeout, acknowledgements carry an old sequence number, and those are ignored | Two ends that time out together cannot recover | source; a two-way transfer at 10% loss timed out before the correction (seed 4) |
| The acknowledgement in an out-of-window segment is ignored | Our recovery took a SYN-ACK for delivered while smoltcp did not | test |
| A FIN is accepted when the data before it is trimmed | Silent truncation at the edge of the window | source, then confirmed by a test |
| The SYN's unscaled window is scaled | A peer can send beyond the buffer and trigger an assertion | source, then confirmed by a test |
| A data segment with an old acknowledgement is dropped | Reordering counts as loss in two-way traffic | source |
| Data after the peer's FIN is appended to the stream | The application reads bytes past the end | hostile-peer test, seed 7 |
| A repeated SYN-ACK is answered once a second at most | At 25% loss, one handshake in about 10,000 seeds timed out | test, seed 8730 |
