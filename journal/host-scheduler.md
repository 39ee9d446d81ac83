# Scheduling thousands of nodes in one process

## Problem

At 40,000 nodes the longest gap in allowed traffic was 487-671 ms against a target of 100 ms, and 88 ms on
100 machines. Each node was one tokio task. A step of a rotation or renumber wakes all 4,750 nodes of a
host, and a probe passes that first-in, first-out queue three times. A hub was worse off: it read 16
datagrams and went to the back. On a machine that compilers also used, the hub with 9,475 peers fell 4 s
behind, and the run failed P3 with 1,058 violations.

## Options

| option | result |
|---|---|
| Large updates under the handshake semaphore | Not built. Each grant costs two more passes through the same queue |
| Own worker threads beside tokio's I/O thread | Not built. Every packet would cross threads, also in a single agent |
| One tokio task for each worker, which takes turns from a queue for each class of work | Chosen |

A node's sources already had a waker each, so a waker now names a lane. The lanes replace the semaphore's
two priorities, and its step counts became a weight: a hub stays at the front of a lane for more turns. A
lane that reaches the front while its node runs in another lane is served by the same worker right
afterwards. Without that, a flooded hub would never be free for an update.

## Measurements

A shortened freight run at 40,000 nodes on an idle 32-core machine, one run for each row. Rule-change
times vary by about 15 ms between equal runs, so only the gap is a clear result.

| variant | longest gap, ms | rule change p99, median, ms | renumber, s |
|---|---|---|---|
| tokio's queue (three runs) | 487-671 | 119-145 | 1.04-1.34 |
| lanes, packets overdue after 10 ms | 116 | 122 | 1.10 |
| an idle worker is woken only for 8 entries for each busy one | 108 (while profiled) | 146 | 1.65 |
| that, without prefetching the node's struct | 122 | 127 | 0.91 |
| that, with packets overdue after 25 ms | 125 | 106 | 1.43 |
| that, with 6 workers for each host and not 4 | 153 | 118 | 1.75 |

The 25 ms row was worth repeating, because during a fan-out the controllers leave the hosts about as much
CPU as their packets need. Overdue packets then go first, and the updates wait until the fan-out has ended.
Alternating runs of 20 changes each, with the faster state machine of `fan-out.md`:

| packets are overdue after | rule change p99, median and worst, ms | longest gap, ms | renumber, s |
|---|---|---|---|
| 10 ms | 119, 170; 104, 142 | 154; 126 | 0.97; 0.91 |
| 30 ms (chosen) | 87, 107; 82, 109 | 143; 164 | 0.81; 0.85 |

The three final runs then had gaps of 150, 188 and 236 ms, two of them on a busy host. The longer delay
therefore probably costs some tens of milliseconds of gap, which these two pairs did not show. It stays,
because the rule change is the figure that matters most and the gap misses its target with either value.

## Wrong guesses

- **Prefetching.** A packet costs about 38 µs of CPU on these hosts, against 1 µs for the warm data plane alone, and the
  cipher is 2% of it. We expected loading the node's struct in one go to hide a third of the cache misses.
  They are spread over some fifty functions and the kernel, and the prefetch gained nothing measurable.
- **Fewer wakeups.** Waking idle workers is a fifth of a host's CPU time, but only while cores are idle.
- **A share of time against starvation.** The first version gave each lane 0.5 ms in 5 ms, and counted it
  after the turn. All four workers then chose the same starved lane at once, and gaps stayed at 300-870 ms
  on 8-core machines. The second gave one turn in 10 ms, which a reader showed to be 47 s for a host's acks
  under a lasting packet overload. Each lane now has a number of turns that is counted when it is chosen.
- **Lower priority for other work is no substitute for an idle machine.** Compilers under `SCHED_IDLE` still
  took 8 to 12 of 32 cores, and equal 8-core virtual machines differed by a factor of three.

## Overload

100,000 nodes on one 32-core machine failed P3 from about 205 s on, with gaps of 20 s and more. That is when the
first sessions expire. A rotation was then 70 s old and unfinished. New handshakes are the last lane, and their
guarantee is one turn in 10 ms for the whole host, so a saturated host probably renews too slowly. This was
not traced. A higher lane for renewals near their expiry is the next thing to try. The same scenario passes
on 110 machines.

## Guaranteed shares

That guess was right. With guarantees counted in turns, a host renewed 100 sessions a second whatever it needed.
Each class now has a share of the workers' time, as a token bucket that carries debt, which the first attempt at shares
lacked. Renewals are a class of their own.

A host with 4,200 nodes and 24,000 tunnels that used two cores was confined to one for 240 s. Release 0.1.0 answered 24% of
its probes once sessions expired. Now 99.96% of probes and replies arrived in each of two runs. They were up to 5 s late, which the checker
counts against P3: 3,811 times, and 1,113 times once probes and retransmissions allowed for the node's own queueing delay
and the shares below had changed. Other work shared that machine.

Large shares were a wrong guess. A shortened `freight.toml` on an idle machine, one run each, with the switches of the
commit "Try scheduler shares and delayed key changes":

| share of updates; of responses | longest gap, ms | rule change in a transition, worst p99, ms | rotation `enforced`, s |
|---|---|---|---|
| 35%; 30% | 291 | 409 | 3.0 |
| 35%; 12% | 320 | 360 | 2.6 |
| the same, with hubs that send on one core | 405 | 349 | 2.5 |
| 60%; 12% | 463 | 306 | 2.7 |

Release 0.1.0 had gaps of 160-220 ms and a p99 of 390-432 ms with a far smaller guarantee, so updates got 10% (35% since `update-share.md`) and responses 15%.
That did not restore the gap: a full run then had 263 ms, with a worst p99 of 492 ms.

## What is left

In the first 2.5 s of a rotation the 32 cores are 8% idle. X25519 is 7% of them, Ed25519 about 7%, the controllers 21% and disk
commits 5%. Most of the rest is the scenario's probes. A host's profile under probes alone is flat: 40% kernel, and no function
of ours above 3%. No order of turns can shorten both the gaps and the rule changes while the cores are full.

The probes of `freight.toml` alone keep 17 of 32 cores busy, or 14.7 of 16. On 16 cores a run of 300 s completed every change, but
was stopped before the checker's verdict.

100,000 nodes still fail on one machine. Two runs with the new engine finished first contact in 25 and 35 s, and had 430 and 641
violations of P3, with gaps of up to 6 s in the transitions. A third, on a later commit, stalled in first contact: about 18,400 flows
had no reply, one a second recovered, and all cores were busy. That is close to the largest hub's 21,205 tunnels. It was not traced.
