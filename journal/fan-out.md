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

**Revalidating only what a change names.** After a rule change, each of 220,000 flow entries evaluated the
rules on its next packet, from cold memory: about 1 core-second for each change in a profile, and a timer
on every node to reset idle connections. An update now lists the services of its rules. An entry that saw
the previous version and has another port keeps its verdict, and the timer is set only for TCP rules. A
small delta is also applied in place, where it used to sort the node's rules. The functions left the
profile. Their effect on p99 is within the 15 ms by which runs differ, since most of that work came later.

**A faster state machine.** On saturated cores the accept step of a renumber took 300 ms before its first
notice, and rule changes waited behind it. Three alternating runs of `cargo bench -p ceview-rollout`, at a
load average near 50. Each row has its own change, except that the sorted vectors help the last three:

| time to the first notice, ms | change | before | after |
|---|---|---|---|
| rule change for every node | one pass over the nodes for each selector, so that cache misses overlap | 6.8-8.6 | 2.6-5.0 |
| renumber, switch | peerings in sorted vectors; a stable radix sort of the deliveries | 36-55 | 20-24 |
| renumber, accept | also a flag vector in place of a hash set of 700,000 recipients | 54-74 | 37-43 |
| rotation, switch | also a flag vector in place of a bitmap | 76-105 | 42-98 |

An index from tag to nodes was the planned fix for the first row. It would have been one more invariant in
replicated state, and the loop order gave most of its gain.

## What stands between the figures and the targets

A profile of one rule change in steps of 10 ms: the request, the commit and the state machine take 25-35 ms.
The controllers then use 13-16 cores for 65 ms, which is 26 µs for each node and what a bare broadcast
needs. The hosts get the other 12-15 cores, about what their packets need, and finish 40-50 ms later. On one
machine the probes and the fan-out compete for the same cores.

A renumber starts 5 s after the rotation has switched, when the tunnels' handshakes still use 6-8 cores.
Those are X25519 in the engine's portable code. The engine has no interface for a faster implementation.

Turning huge pages off in every process made the median p99 161 ms against 142 ms (one run each), so
hosts keep them. The gaps in traffic are in `host-scheduler.md`.

## Considered and left

- Encoding a frame once for each class of nodes saves about 0.1 µs of the 10 µs that a write costs. The
  delta is shared, and its encoding is not.
