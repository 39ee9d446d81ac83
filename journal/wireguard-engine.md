# The WireGuard engine

## Problem

The data plane needs two static keys on one socket, time and randomness as inputs so that a seed
reproduces a simulation, and control over when each Diffie-Hellman operation runs. A hub has up to
20,000 tunnels, and one machine holds 200,000 tunnel ends.

Release 0.1.0 used sanstun (last section). It replaced that engine's timers, turned its cookies off, paid
10.8 KB for each session, and derived every ephemeral key from a seed that stayed in memory.

## Options

The commit "Compare sanstun, gotatun and snow with the composed handshake" has the benchmark. It times a
handshake between two new tunnel ends, in 21 interleaved rounds of thread CPU time on a busy EPYC machine.

| engine | each end, median (range), µs | a session, bytes | against |
|---|---|---|---|
| sanstun 0.1.0 | 256 (225-365) | 10,816 | No audit. A step borrows the interface, so it cannot run on another thread |
| gotatun 0.10.2 | 273 (239-371) | 18,944 | Reads the clock and the random source, which rules out the simulation. Its README cites audits, which we could not open |
| snow 0.10.3 | 279 (211-337) | keys only | As below |
| snow on AWS-LC's X25519 | 122 (107-147) | keys only | No audit. It erases no secret. It derives the static public key again for each handshake. Framing, MACs, cookies and replay protection would still be ours |
| `ceview-wireguard` (chosen) | 108 (96-137) | 120 | No audit, and ours to maintain |

Every engine spends its time in X25519, and none of the WireGuard ones lets the caller replace it. An
operation takes 44 µs in x25519-dalek, 22 in AWS-LC and 21 in graviola. graviola needs CPU features that a
Raspberry Pi 4 lacks, which a truck gateway may be. AWS-LC builds with a C compiler alone.

ring and AWS-LC seal 1,280 bytes in 753 and 762 ns. A session stores two raw keys and expands one for each
packet, which costs 25 ns with ring and 43 with AWS-LC, so ring stays. The replay window is allocated at the first gap.

The crate implements no primitive. Its tests run sanstun as the other end in both roles, with cookies, which also
shows that 0.1.0 peers work. sanstun adds 37 s to its TAI64N labels, and a lower offset would make peers refuse
an upgraded node's first initiations.

## Result

`cargo bench -p ceview-tunnel --bench hub -- 8000`, alternating on an idle machine, three runs each.

| | sanstun | now |
|---|---|---|
| responder, with confirmation and first packet | 0.36-0.39 ms | 0.15-0.17 ms |
| initiator in a rotation, with its three view changes | 0.32-0.37 ms | 0.16-0.17 ms |
| memory of a tunnel end | 13.2 KB | 2.3 KB |
| send; receive 1,280 bytes | 0.93-0.96; 0.99-1.03 µs | 1.14-1.26; 1.35-1.48 µs |

The target was 0.12 ms. The protocol needs four X25519 operations and a key generation at each end, about 95 of the
108 µs. Caching the static-static secret would save a fifth, but only in renewals, and was not built. A packet became slower.
That includes the erasure below and this release's filter and MTU work, which were not measured apart.

## Forward secrecy

A generator that erases its state would have kept the seed interface, but a cloned virtual machine would repeat its
keys. `getrandom` runs inside the job, so no queue ever holds an ephemeral key.

`tests/erasure.rs` tries each 32 bytes of the process's memory as a key after a session has ended. We expected zeroizing
on drop and a stack wipe after each handshake step to be enough. The test found the transport key on the stack, where the
cipher had left it, so each packet now wipes 4 KiB too. `memset` is about 2% of a busy hub's profile.

## The first choice: sanstun

boringtun and gotatun read the clock and the system's random source themselves, which rules out the
simulation. They were not built for this project. sanstun 0.1.0 takes `now` and a seed. It is a first
release without an audit, so its handshake, session, timer and interface code was read before use,
and `engine.rs` is the only module that names it.

### What reading it changed

The plan was one engine tunnel for each pair of keys, driven by the engine's timers. The source
showed five obstacles:

| in sanstun | consequence | what Ceview does |
|---|---|---|
| `handle_timeout` computes an initiation when a rekey is due | 8,000 tunnels created together would rekey within 333 ms, on the packet path | never calls it, and keeps its own timers |
| without `handle_timeout`, expired session keys stay in memory until their slot is reused | weaker forward secrecy | one engine tunnel for each handshake, dropped with its session |
| `Interface::receive` checks MAC1 and does two Diffie-Hellman operations in one call | an initiation cannot be sorted before it is paid for | checks MAC1 itself, and queues the bytes |
| under load it admits 20 handshakes a second for each source IP | a site behind one NAT, or a lab host, would take minutes to connect | turns cookies off, and bounds the work in its queue |
| a keepalive can only come from the timers | no way to confirm a session on demand | sends a short non-IP plaintext, which WireGuard treats as a keepalive |

One engine tunnel for each handshake repeats the static Diffie-Hellman operation at each renewal.
In return a renewal, a key change and a recovery are one code path (`key-overlap.md`).

Two more details matter. Each local key picks tunnel IDs on its own, so `create_cipher` retries on
a collision. And the engine starts its replay table for a key only when a tunnel is created, which
is after the first initiation was opened, so that one initiation can be replayed once. The replay
yields a session that is never confirmed, and the endpoint moves only on authentic transport
messages and responses, so it does no harm. The replay table keeps an entry for each remote key until
the local key is rotated.

### Cost

`cargo bench -p ceview-tunnel --bench hub -- 8000`, three runs on one thread of a 32-core EPYC
virtual machine with a load average of about 60, so these are upper bounds:

| operation | cost |
|---|---|
| send 1,280 bytes: route, filter, encrypt | 1.05-1.63 µs |
| receive 1,280 bytes: decrypt, filter | 1.22-1.91 µs |
| the same with address translation | 1.11-1.48 µs and 1.26-1.67 µs |
| send and receive 100 bytes | 0.44-0.60 µs and 0.47-0.67 µs |
| handshake as responder, with the first packet | 0.38-0.42 ms |
| handshake as initiator, in a rotation | 0.33-0.43 ms |
| memory of a tunnel end | 13.1 KB, of which the engine's struct is 10.8 KB |

The slowest receive figure is 5.4 Gbit/s on one core, so system calls and TCP limit a stream before
the data plane does. Most of the engine's struct is eight replay windows, of which Ceview uses one.
A fork could save about 9 KB for each end; it was not worth owning cryptographic code.

### Interoperation

`system_wireguard_go` exchanges packets with Debian's wireguard-go in both roles and on both keys.
With the old key as initiator it exercises the fallback, because wireguard-go knows only that key.
The answer to a cookie reply is tested against the engine's own responder, not against wireguard-go.
