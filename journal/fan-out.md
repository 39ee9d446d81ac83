# The time from a commit to the last node

## Roofline

A rule change that affects every node costs one TLS record each way for each of 38,000 connections. A
bare broadcast with acks and no other work takes 74-92 ms on 32 cores, at 25-33 µs of server CPU for
each connection. The freight workload adds 187,000 probes a second and their echoes, which keep about
45% of the cores busy, and before the first byte come the policy's compilation (2.2 ms), one Raft commit
of a 0.3 MB entry (about 10 ms) and the state machine (7 ms).

## Changes, each with its own gain

**X25519 for TLS.** A profile of 40,000 nodes reconnecting had P-384 arithmetic on top, at a fifth of all
samples. The first guess was the certificate authority's key, but that is P-256. The TLS library's default
list of key exchange groups starts with P-384. Enrolling 40,000 nodes took 9.8 s before the change and
4.2 s after it, but those are single runs at load averages of 85 and about 30, so they overstate the gain.

**A flat list of deliveries.** A step of a renumber or rotation sends each record edit to the node and
all its peers: 700,000 operations in `cargo bench -p ceview-rollout`. They were pushed into a hash map of
growing vectors, and copied into their final allocations before the first notice left. A draft now stores
each operation once and sorts `(recipient, index)` pairs, each delta is built when its notice is due, and
backlogs are written after the last notice. Three alternating runs, at a load average near 80:

| time to the first notice, ms | before | after |
|---|---|---|
| rule change for every node | 8.0-10.0 | 7.1-7.4 |
| renumber, accept | 84-101 | 54-57 |
| renumber, switch | 64-73 | 36-39 |
| rotation, switch | 100-145 | 64-66 |
| rotation, 700,000 confirmations and retire | 229-334 | 193-273 |

**Responders first** in the agent's handshake budget is in `crypto-budget.md`, and shedding stale
initiations is in `handshake-pacing.md`. Without them the mesh collapsed at 10,000 nodes.

## What stands between the figures and the targets

A profile of the first three seconds of a rotation (10,000 nodes on 8 cores) had 2% idle time and no
symbol of this project above 1.5%: 54% in the nodes, 20% in the five state machines, 10% in the node
connections, and 6% in the kernel zeroing new pages. On one machine a step of a rotation or renumber is
CPU-bound, and a host's 4,750 nodes share one FIFO run queue with their packets. That is the likely cause
of the gaps of 0.4-0.7 s: the same workload had a gap of 88 ms on 100 machines, and 4,000 nodes on one
machine had 73-89 ms.

Applying large updates under the handshake budget would let packets pass them. It was not built: each
grant costs two passes through the run queue, which would lengthen a renumber that already misses its
1 s, and it would help only hosts of thousands of nodes.

Turning huge pages off in every process made the median p99 161 ms against 142 ms (one run each), so
hosts keep them.

## Considered and left

- The 7 ms before the first notice of a rule change is three cache misses for each node, to read its
  tags. An index from tag to nodes would remove most of it, for one more invariant in replicated state.
- Encoding a frame once for each class of nodes saves about 0.1 µs of the 10 µs that a write costs. The
  delta is shared, and its encoding is not.
