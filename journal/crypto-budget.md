# Sharing CPU between handshakes, packets and updates

The budget that this entry describes now limits only TLS handshakes. Its two priorities and its weights
live on as lanes of the scheduler (`host-scheduler.md`).

## Problem

A rotation of 100,000 tunnels is about 80 core-seconds of Diffie-Hellman. tokio runs tasks in FIFO
order, so with 4,750 nodes on a host each wanting 0.4 ms, a packet or an update would wait behind
half a second of arithmetic. A hub needs thousands of steps, and every one has a peer waiting for it.

## First design

A semaphore with fewer permits than workers. A node held a permit for `4 + peers / 32` steps and yielded
after each. Nodes with fewer than 16 peers first passed a second semaphore with twice as many permits
(6 on a 4-thread host), so that a hub never queued behind thousands of them.

It passed the 200-node demo and failed at 10,000 nodes, on a machine that other work had saturated:

- A run on 32 cores had gaps of 2.0 and 2.1 s on two TCP flows to hubs during the rotation and renumber.
  Reading the loop showed that a hub ran one 0.4 ms step after every batch of 16 datagrams, which caps
  it at 40,000 datagrams a second before the datagrams' own cost. A hub with a backlog now skips the
  step, up to 16 times in a row.
- Pinned to 8 cores, one rotation was not enforced after 72 s. In a second run, 37 scanners had not
  generated their keys after 7 s. The wrong guess was that hubs are rare: every site server has over 16
  peers, so about 275 hubs competed with 6 admitted scanners, which got 2% of the permits while the hubs
  waited for their answers. The admission count is now 256, and a unit test checks the shares.
- A profile of that run had the curve arithmetic at about an eighth of the samples. A permit is idle
  while its holder waits to be scheduled, so a holder now runs steps for 700 µs before it yields.

## Comparison

5,000 freight nodes in 5 processes of 4 threads, in the order run. The load average is that of the whole
machine, and it explains more than the variant does: only the gap without a budget stands out.

| variant | load | rule change p99 before the rotation (ms) | longest gap (ms) | rotation: switched p99, complete (s) |
|---|---|---|---|---|
| 6 admissions, 1 step | 62 | 48 | 277 | 0.8, 5.3 |
| 256 admissions, 1 step | 72 | 147 | 395 | 1.4, 6.1 |
| 256 admissions, 700 µs (chosen) | 81 | 84 | 277 | 0.9, 4.7 |
| the same with 6 permits instead of 3 | 103 | 117 | 481 | 1.8, 11.5 |
| no budget | 110 | 148 | 1,482 | 2.0, 9.3 |
| 256 admissions, 700 µs (chosen) | 140 | 215 | 863 | 3.0, 13.4 |
| 6 admissions, 1 step | 133 | 166 | 985 | 4.6, 15.6 |

The third column cannot depend on the budget, and varies by a factor of four. The choice therefore rests
on the reasoning above, and the gain of each change by itself is still to be measured on an idle machine.

## Yielding before the arithmetic

The lab saw every node and timer of a host stall for 110 to 150 ms during a rotation. One cause follows
from tokio's scheduler: a released permit wakes the next holder on the same worker, which then polls
sockets and timers only every 61 tasks. A new holder now yields once before it computes. With 500 nodes
on single-threaded hosts, at a load average near 150 and in alternating runs, the longest gap in a
rotation was 82, 83 and 109 ms without the yield, and 85, 78 and 43 ms with it. That shows no cost, and
is too noisy to prove the gain.

## Not built

Separate low-priority threads for the arithmetic would also protect the controllers on the same machine.
They were not built: the data plane owns its handshake state, and would have to lend it across threads.

## Responders first

Classifying tasks by peer count was the wrong axis. On idle 8-core machines, 10,000 freight nodes took
8.9, 14.9, 17.5, 23.5 and 26.2 s to switch in five runs (one took 2.8 s), returning gateways timed out
in their TLS handshakes, and a cellular run lost its sessions at 180 s because renewals never finished:
20,258 gaps of up to 69 s. Hubs initiate, and got up to 256 steps in a grant. The scanners that had to
answer got one or two steps after waiting a whole round, by which time the initiation had expired and
the hub had computed another. Nothing slowed the side that made the work.

The budget now has two priorities. Work that someone waits for (an answer, a received response, key
generation, TLS) queues directly. Work that starts handshakes enters that queue one task at a time, so
new handshakes start only as fast as earlier ones finish. On four such machines the switch took 2.7,
2.8, 4.8 and 5.2 s, beside 14.9 s for the old build on a fifth.
