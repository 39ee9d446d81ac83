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

## With proxies

Proxies raised the peak to 426-468 MB on one machine. We used mimalloc's own sampling profiler, with a dump at each new maximum of the RSS.
It undercounts small objects: it showed 25,000 to 28,000 of the 40,000 identities. The load was `freight.toml` with a twelfth of the probes and
fewer rule changes, at low priority on a machine with a load average of 70 to 130. Every such run lost probes, before and after.

To compare under that noise, the controllers of one run got different binaries or settings. Their session counts differ, so they are listed.

| run | controller | sessions | RSS before the first flow | peak, MB |
|---|---|---|---|---|
| 1 | before | 9,835 | 286 | 452 |
| 1 | TLS keeps only its ciphers; one write buffer for frames | 8,267 | 210 | 402 |
| 1 | also idle threads abandon their pages, and are marked as a pool | 6,052 | 193 | 346 |
| 2 | TLS; mailboxes are dropped; queues keep no capacity | 8,520 | | 356 |
| 2 | also marked as a pool | 7,814 | | 355 |
| 2 | also abandon, and not marked | 7,516 | | 313 |
| 3 | the same | 6,851; 8,731 (leader) | | 285; 303 |
| 3 | and `page_reclaim_on_free` -1 | 8,736 | | 358 |
| 3 | and `page_full_retain` 0 with 16 candidates | 9,027 | | 311 |
| 3 | and a purge after 20 ms and not 200 | 6,718 | | 279 |

The pool mark and the last three settings gained nothing that shows, and were dropped.

- **TLS: 8,083 to 1,480 bytes for each session** (`proxies.md`). rustls's unbuffered API has no exporter, which the channel binding needs, and
  keeps the key schedule. So the ordinary connection runs the handshake, exports the binding and hands over its keys, and its own ciphers
  protect the records. Only the unbuffered API hands over key updates too, so a connection ends at the key's limit of 2^24 records.
- **A leak of about 12 MB.** The profile had 11,600 tasks of direct connections, and a controller has about 2,000. Each node connects directly
  before it moves to a proxy. The first controller kept its mailbox, whose waker kept the finished task, and went on building its deltas.
- **Queues kept room for four elements**, about 12 MB in the profile. This and the leak were not measured apart in RSS.
- **Abandoned pages: about 30 MB.** Collecting releases only empty pages. Each of 25 to 40 threads also kept a partly used one of each size.
- **A list of all nodes** took 28 MB in the profile besides its JSON. Each node is now encoded as it is converted.

In run 1 the sessions' threads used 2.8 ms of user time for each session before, and 2.6 to 2.9 after. The allocator had 14% of their samples
before and after, in separate runs. A short message is encoded once; the double encoding in the test for chunks did not show among the samples.

With all of these, in three runs, the last with three controllers:

| sessions | 4,944 | 6,435 | 6,906 | 7,499 | 8,023 | 8,368 | 8,694 | 8,702 | 8,739 | 10,618 | 11,948 | 13,937 | 15,591 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| peak, MB | 258 | 257 | 317 | 292 | 282 | 299 | 288 | 309 | 297 | 309 | 331 | 335 | 368 |

That is about 215 MB and 9 KB for each session. An even share of five controllers is at the target, and a busier one misses it.

| at the peak, in a rotation while a snapshot is written; 7,499 sessions | MB |
|---|---|
| tables of nodes and keys, which the snapshot's clone nearly doubles | 45 |
| the index of keys, twice | 18 |
| peerings | 18 |
| the log and redb's cache | 16 |
| sessions: 1,280 bytes of task, 768 of state, 1,280 of ciphers and smaller parts, by their sizes | about 33 |
| other objects that the profile showed: deltas, backlogs, names, endpoints | about 40 |
| the executable | 27 |
| partly used pages, and what the profile undercounts | about 95 |

Not built: an index of node IDs by the hash of their keys would take 2.4 MB for each copy and not 9.2, but the index is part of the stored format.
