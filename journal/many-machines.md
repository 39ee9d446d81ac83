# The freight workload on 100 and 1,000 machines

The machines are virtual, and their network is a userspace tunnel that costs about 100 µs of CPU a
packet, with a round trip of about 3 ms. Processor speeds can differ by a factor of two. The times below
therefore say more about that network than about the product; the verdicts are the result. Runs 3 to 5
had a 1,500-byte MTU, and each ran once. Machine 0 coordinates, machines 1 to 5 run the controllers, and
the busiest hubs are on machines 6, 7 and so on.

## Runs

| run | commit | machines | scenario and faults from outside | verdict |
|---|---|---|---|---|
| 1 | not recorded | 15 | `freight.toml --scale 0.1` | pass |
| 2 | not recorded | 100, with 2 cores for nodes | `freight.toml` | **fail** |
| 3 | 8816ba2 | 16 of 8 cores, 84 of 4 | `freight-machines.toml`: power loss, partition, clock steps | pass |
| 4 | 8816ba2 | the same | `freight.toml` | pass |
| 5 | abcfcf9 | 16 of 8 cores, 84 of 2, 900 of 1 | `freight.toml --nodes-per-process 1` | pass, after 78 machines were started again |

Runs 3 to 5 have 40,000 nodes, 2,000 of them offline, and 110,600 tunnels.

| measure | run 3 | run 4 | run 5 |
|---|---|---|---|
| all-node rule change p99, median and worst of 12 (ms) | 489, 756 | 437, 615 | 834, 1,488 |
| the same until `enforced`, worst (ms) | 979 | 910 | 1,720 |
| all-node rule change during a transition: p99, `enforced`, worst (ms) | 1,783, 3,092 | 1,281, 2,504 | 1,361, 3,057 |
| rotation: last node switched, `enforced` (s) | 6.2, 6.7 | 3.6, 4.0 | 5.5, 5.9 |
| renumber: last node switched, `enforced` (s) | 3.1, 8.0 | 2.9, 3.0 | 6.1, 6.1 |
| longest gap: all, TCP (ms) | 112, 109 | 88, 81 | 710, 867 |
| TCP resets, violations | 0, 0 | 0, 0 | 0, 0 |
| forbidden probes sent; none was delivered | 1,059,568 | 420,615 | 486,738 |
| changes that completed past a silent node | 0 | 0 | 2 |
| 2,000 gateways return (s) | 3.1 | 3.3 | 3.3 |
| enrollment, first contact (s) | 6.9, 10.7 | 4.8, 11.6 | 8.4, 10.0 |
| controller memory (MB) | 618 | 625 | 594 |
| clock error (ms) | 9.8 | 6.2 | 13.4 |

Runs 6 and 7 are commit 98afabc on 24 machines of 8 cores and 86 of 4: `freight-100000-light.toml` and
`freight.toml`. Both passed, and `docs/performance.md` has their figures. The rule change of run 7 was slower
than that of run 4 (716 against 437 ms), although it is faster on one machine. Other machines or a denser
burst, which this network drops, could explain that; neither was checked. In run 6 a rule change for one
site took 0.1 to 1.0 s, which was not traced either.

## Run 2: a congestion collapse

The busiest hub's machine was saturated. First contact took 4 minutes, and a rotation did not complete.
The machine was too small, but the product also kept computing handshakes that had already expired. See
[crypto-budget.md](crypto-budget.md) and [handshake-pacing.md](handshake-pacing.md). First contact took
under 12 s afterwards, with both the fixes and larger machines, so these runs do not separate the two.

## Run 3: power loss, partition and clock steps

| time after `start` | event |
|---|---|
| 25 to 27 s | the wall clocks of a follower's machine and two node machines, one with a hub, step by an hour |
| 40 s | the rotation and a rule change are submitted |
| 41 s | the leader's machine loses power and its unsynced writes; it rejoins with `--resume` at 44 s |
| 44 to 47 s | the three clocks step two hours in the other direction |
| 72 to 85 s | machines 10 to 14, with 2,130 nodes, are partitioned from the others |
| 75 s | the renumber is submitted |
| 113 to 115 s | the three clocks step back to the correct time |

The rule change that the power loss hit was enforced after 2.2 s, and the next one, during the rotation,
after 3.1 s. The renumber was submitted before the partitioned nodes counted as offline; the reachable
ones had switched after 3.1 s, and it was `enforced` after 8.0 s. Both transitions stayed open until the
gateways returned. The clock steps had no visible effect.

## Why rule changes are slower than on one machine

Each controller sends about 7,600 packets at once, and its tunnel interface queues 2,000. In run 3 the five
interfaces dropped 97,000 to 180,000 outgoing packets each, and the same machines retransmitted 112,000 to
184,000 TCP segments, with a minimum timeout of 200 ms. That explains a p99 above 400 ms beside a median
node at about 150 ms in the first change. No run with a longer queue has confirmed it. Pacing the fan-out
might help on such a network, and was not tried.

Controller memory is over the 500 MB target here as on one machine. One follower's snapshot took 98 MB and
1.4 s during the rotation, against 19 MB and 0.3 s before it.

## Run 5: 40,000 processes

One process for each node fits: 40 of them on a one-core machine, with a median over machines of 39% CPU
and 22% of memory during the rule changes. Machines 6 to 15 had `TOKIO_WORKER_THREADS=4` for their hubs.
The lab's own sender was up to 2.3 s late, against 33 ms on 100 machines, so some machines stalled, and the
gaps probably include that. Two rule changes during the transitions completed past a node that had not
answered within the step timeout; the last node applied one of them after 4.9 s.

The start found a bug in the lab. The coordinator listened with tokio's backlog of 128, and its kernel
counted 218 overflows and 78 failed SYN cookies. Exactly 78 machines were connected at their own end only,
and exited when their first keepalive was reset. Starting them again let the run begin. The backlog is now
the kernel's maximum; a unit test covers that, and no 1,000-machine run has followed.

## All controllers lose power after "saved"

Commit abcfcf9, three machines of 2 cores with one controller each. On the first, a loop ran
`policy apply --wait saved` with a new port number about every 17 ms, and recorded each success on a disk
that keeps its writes. All three machines then lost power and their unsynced writes, within 0.4 s of each
other, and the controllers were started again.

| repetition | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| last port reported as saved | 64 | 126 | 187 | 249 | 312 |
| port in `policy get` after the restart | 64 | 127 | 187 | 249 | 312 |

The last saved change survived each time, and the cluster recovered unaided. In repetition 2 the request in
flight survived too. As a control, a file written without `fsync` beside the first data directory lost its
content in all five.
