# Controller memory

The target is 500 MB at 40,000 nodes. The first full runs peaked at 598-627 MB, on one machine and on 100.
The peak comes in the middle of a rotation, when 900,000 undelivered key edits are in the state. A
snapshot then had 98 MB against 19 MB at rest, because serde writes a shared key once for each recipient.

| change, in order | peak RSS of the largest controller, MB | runs |
|---|---|---|
| none | 598, 608, 625, 627 | 4 |
| huge pages off everywhere, by itself | 501 | 1 |
| snapshots streamed to the file, by itself | 544 | 1 |
| streamed, and huge pages off in controllers only | 463, 471, 484 | 3 |

The snapshot was encoded into one vector, which doubled as it grew, and then moved to make room for its
header. It now passes through a 256 KB buffer, and the hash is written into the header at the end.

Huge pages stay on in hosts of many nodes, where they are worth time (`fan-out.md`).

Not tried: storing each edit once in a pending generation and letting deltas refer to it by index. It
would shrink the mid-rotation snapshot several times, and changes the stored format.

## Toward 300 MB

Storing each edit once halved the mid-rotation snapshot (`transition-steps.md`), and the peak stayed: 529 MB in `freight.toml` and 810 MB
on the cellular day. `freight-field.toml` reached 876 MB with only 4,000 nodes. We suspected state for each of its 300 open changes. A heap
profile showed 105 MB. Each change had a client waiting for it, each client read the state after every entry, and one that found it locked
took a thread, which keeps a heap of its own.

| change, one run each | `freight.toml`, MB | cellular day, MB |
|---|---|---|
| before | 529 | 810 |
| freed memory returned at once, in every process, by itself | 400, and a renumber took 2.4 s and not 1.6 | |
| returned after 0.2 s and not 4 s; long polls wake only for events; 16 blocking threads; one thread applies entries; a connection's task holds it once; peerings of 16 bytes | 404-423 (three runs) | 448 |

The last row's changes were not measured one by one. Outside transitions a controller has 290-325 MB. By the heap profile, TLS takes about
6 KB for each of its 8,000 connections. The target is missed.

In `benches/scale.rs` the state alone is resident with 80 MB after 40,000 enrollments with a token each, 100 MB with 330,000 peerings, and
up to 127 MB in a step of a transition. The log adds up to 40 MB by its limits, and a snapshot keeps a copy of whatever changes while it is
written. So more than half of a controller's 400 MB is outside the state and the log: connections, requests and freed memory.

## What the rest is

We wrapped mimalloc in a sampler that keeps a stack for each 64 KB of live objects, so that one run shows both the objects and what the
allocator holds beyond them. The load was `freight.toml` with 40,000 nodes and slower probes, on one busy machine. Sizes here are MiB.

| a controller with 8,700 sessions, between transitions | MiB |
|---|---|
| resident heap that holds no object | 120-145 |
| rustls's read buffer, 4 KB for each connection, idle or not | 36 |
| the rest of TLS | about 21 |
| sessions' tasks and connections | about 52 |
| nodes, peerings and keys | about 62 |
| the log and redb's cache | 12 |
| the executable | 26 |

In a transition the objects grow from about 200 to 240-285. That is the log, the key index with two keys for each node, and one copy of the
node and key tables while a snapshot or an API read holds a clone. Backlogs took 5. We had expected clones that stay alive to be the largest part.

The largest part is the allocator's. A page that other threads have emptied stays with its owner, which looks for such pages only after
10,000 slow allocations, and most threads work in bursts. Each row is one run, with the range over its controllers.

| change | heap without objects, mean | peak RSS |
|---|---|---|
| none | 121-134 | 403-471 |
| `page_full_retain` 0, by itself, on one controller | 133 | 443 |
| runtime threads, the apply thread and the survey collect their heaps when idle, at most every 250 ms | 76-94 | 370-462 |
| also after API reads, admissions and snapshots | 73-83 | 377-418 |

Three controllers of the third row also had `page_full_retain` 0, with no visible gain, so it stays at its default. In a rotation and a
renumber, the function that gathers freed blocks took 1.5% of a controller's CPU, ordinary allocations included. The machine was too busy
to compare latencies. The target is still missed: the objects and the executable alone reach 275-300 at the peak.

Not built: rustls's unbuffered API would free the read buffers, but needs a stream of our own in place of `tokio-rustls`, and a channel binding that works with it.
