# The share of updates

## Problem

On one 32-core machine, the p99 of `freight.toml`'s median rule change for every node had risen from 81-86 ms in 0.1.0
to 104-122 ms. The suspects were the fan-out pacer, the controller's 50 ms purge delay, and the 10% of a host's time
that the scheduler guaranteed to updates (`host-scheduler.md`).

## Experiment

Runs alternated on an idle machine, with seeds 901 to 903. Loopback connections already bypassed the pacer. Times are in ms.

| variant | p50, median change | p99, median change | p99, worst change | longest UDP gap |
|---|---|---|---|---|
| 0.1.0 | 52, 48, 48 | 91, 83, 79 | 134, 92, 86 | 168, 222, 143 |
| share of 10% | 42, 42, 43 | 92, 85, 108 | 156, 176, 154 | 273, 298, 197 |
| the same with the default purge delay, and no transitions | 41 | 91 | 130 | 188 |
| share of 35% | 41 | 78 | 102 | 329 |

The median node was faster than in 0.1.0, so only the tail had regressed. That fits the scheduler: once packets have
waited 30 ms, the remaining updates get only their share. Updates now get 35%. The purge delay made no difference to
the p99. The pacer and huge pages were not varied.

## Confirmation, and the cost

Seeds 904 to 906, alternating. The machine's host was busy during the first run of 0.1.0.

| variant | p50, median change | p99, median change | p99, worst change | longest UDP gap |
|---|---|---|---|---|
| 0.1.0 | 55, 50, 48 | 100, 84, 80 | 168, 91, 93 | 250, 165, 131 |
| share of 35% | 43, 44, 42 | 85, 88, 81 | 148, 102, 100 | 400, 435, 227 |

The p99 is back in the range of 0.1.0, but the longest gap is about 100 ms longer than with 10%. The steps of a
transition are updates too. A separate class for them, with the smaller share, has not been tried.

## A class for transitions

The next suspect was a hub's turn. In `freight.toml` at a fifth of its size with four central hubs, all their updates in a rotation
took under 0.1 s of CPU, and no turn over 13 ms on a busy machine. So that guess was wrong. The leaves spent 2.6 s on updates
during the rotation, against 0.35 s for a rule change. At full size packets need about two thirds of a host, and the guarantees
of updates, acks and responses left them 45%, which would let their backlog grow for as long as steps are queued.

A node cannot know what a message is before it has read it, which is a third of an update's cost. It now reads in `Updates`,
and leaves steps in an inbox for the class `Transitions`, which has 5%. Any other message applies them first. Key generation
moved there too.

A model in `run_queues.rs` runs one worker with 1,500 nodes and about the measured cost of each turn, in virtual time:

| steps are applied in | longest delay of a packet | delay of a rule change for another node |
|---|---|---|
| `Updates` | 266 ms | 715 ms |
| `Transitions` | 102 ms | 200 ms |

This has not been timed at 40,000 nodes on an idle machine. Charging a step's turn to a smaller share afterwards needs no inbox,
but was rejected on paper: a rule change would wait behind the same steps, at a third of the rate.
