# Heartbeats, failover and the metered budget

## Problem

A silent controller must cost its nodes under 5 s, a busy one must not cause a reconnect storm, and a
metered gateway has about 1.5 MB a day.

## Failover

One timeout cannot do both jobs: 3 s drops healthy connections when a controller is busy, and 10 s is
too slow. There are two. When a heartbeat has had no reply for 1.5 s plus four round trips, the node dials
another controller and keeps the old connection. A late reply cancels the dial. Only 10 s of silence
closes a connection that has no replacement. Bytes that the kernel received count as a reply, so that a
snapshot on a slow link is not abandoned and requested again forever.

500 nodes on 5 controllers, at a load average near 140, until every node was connected again:

| fault | three runs |
|---|---|
| a controller is killed | 0.55, 0.48, 0.59 s |
| a controller is stopped with SIGSTOP | 3.45, 3.43, 3.54 s |

A host has at most 96 TLS handshakes in progress with each controller. The limit is for each controller,
because under one shared limit a silent controller would collect all the slots. The first version
reported a wait for a slot as a failure, which filled the log with warnings and backed nodes off for no
reason; such a node now just tries the next controller. 38,000 nodes in 8 processes enrolled in 19 s
with that first version, at a load average near 60.

## Metered links

In a large mesh the generation is always advancing, so every heartbeat is answered by an empty range,
which the node persists and acknowledges. Counting packets put that at about 330 bytes for each
heartbeat, or 1.14 MB a day before any rule change. A metered node therefore sends the ack of an empty
range with its next heartbeat. It acks at once if a generation had content, or if it waits for a lease.
The price is that its reported generation lags by one heartbeat, which P5 allows.

Measured from the kernel's TCP counters with 52 header bytes for each segment, as the mean of 20 nodes
on loopback:

| traffic | measured | in a day |
|---|---|---|
| heartbeats while generations advance | 2,680 bytes in 254 s | 0.91 MB |
| a rule change that replaces one rule | 287 bytes | 0.06 MB for 200 |
| TLS handshake and enrollment | 2,981 bytes | each reconnect costs most of this again |

## One implementation

The simulation had its own admission loop, batch order, offline timer and reconnect, so three faults lived in code
that no seed ran. Both ends are now state machines without I/O (`ceview-node/src/link.rs`, `ceview-session`). The
first 400 seeds on them found a fourth fault: any traffic postponed the heartbeat, so a node with steady peering
refusals never advanced over empty generations.

## Prompts

A metered node sends a heartbeat every 25 s, and counts as offline 10 s after its controller stops reporting.

| option | result |
|---|---|
| a 5 s heartbeat | five times 0.9 MB a day; not built |
| a standby connection to a second controller | twice the heartbeats and the controllers' descriptors; not built |
| a datagram from the surviving replicas | 54 bytes, and only after a failure; built |

A prompt is a second opinion and not an order. If it moved the node by itself, a replica that is slow for a second
would cause the storm of `reconnect-collapse.md`. The node asks its own controller, which answers `Detached` if it has
no leader or no disk. The election timeout is unchanged, so a busy machine has no more elections than before.

The first version derived `Detached` from Raft's last contact. A single voter has none, and its nodes reconnected at
each prompt. With batches every 500 ms, a leader out of disk kept its nodes for 1.5 s; the interval is now 250 ms.

At 40,000 nodes on 56 machines, a paused or partitioned leader added 1.9 s: the election, and then 8,000 handshakes.
Followers now prompt a silent leader's nodes before the election. That run also showed that a `Ping` from the failed
controller cancelled a node's move. With both changes they add 1.6 to 1.9 s, and the slowest change is `enforced` after
3.3 s instead of 5.7 s.

150 metered nodes that return during 12 s without a majority took up to 120 s, because unreachable dials counted as
refusals. They are now live 2.2 s after the controllers restart. `metered-day.toml` costs 1.07 MB.

A leader that can send but not receive cost 1.3 and 2.7 s until `enforced` in two runs of 2,000 nodes: its heartbeats suppress the election until
it steps down. It could hand over the leadership earlier, but it cannot tell that fault from a lost majority.

## Slow links

Progress is read from TCP's counters, because one TLS record takes 8 s at 16 kbit/s. The node also sends heartbeats
during a transfer, since a carrier's proxy hides the progress from the controller.

A backlog could resume at a generation or at a byte offset. One generation can be megabytes, and an offset is void
once a snapshot changes, which a hub's endpoints do all the time. Content-defined chunks cover both: the `Hello`
lists the hashes that the node holds, and any controller skips those. Connections share equal chunks, which also bounds
the memory of a large delta for many nodes. The chunks are not stored, so a restart of the agent loses them.

## Memory of a single node

An idle agent had 19.4 MB resident, of which 8 MB were four huge pages that the allocator had asked for.
Without them it had 12.5 MB, and 14.2 MB in a later, larger build. Only 1.9 MB of that is the process's
own; the rest is file-backed pages of the one binary and libc. The allocator reads its setting before
`main`, so a single-node agent executes itself again with huge pages off.
