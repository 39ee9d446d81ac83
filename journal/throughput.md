# Throughput and memory of one agent

## Problem

One TCP stream between two agents should carry twice what Debian's nebula and wireguard-go carry,
and an idle agent should stay under 12 MB. `benchmarks/throughput.py` measures all of them in turn,
over a veth pair between two network namespaces.

Every figure here was taken while builds and simulations kept the 32-core machine at a load average
of 50 to 150. The absolute rates are therefore far below a quiet machine's, and differences under
about 25% are noise. `docs/performance.md` has the current figures.

## The packet path

A byte from iperf3 crosses a kernel socket, the proxy, the userspace stack, the filter, the cipher
and the UDP socket, and then the same in reverse. Each agent does all of it on one thread. The path
was built with batches from the start, so each gain was measured by taking one part out again.
Gbit/s in three interleaved rounds of 2 s:

| variant | rounds | median |
|---|---|---|
| as built: segmentation offload, 128 packets per batch, 64 KiB proxy reads, 1 MiB TCP buffers | 1.81, 1.44, 1.39 | 1.44 |
| one `sendmsg` per datagram | 0.57, 0.69, 0.57 | 0.57 |
| 8 packets per batch | 1.29, 1.32, 1.32 | 1.32 |
| 8 KiB proxy reads | 1.18, 0.97, 1.56 | 1.18 |
| 64 KiB TCP buffers | 1.20, 1.47, 1.26 | 1.26 |
| 256 KiB TCP buffers | 1.57, 1.71, 1.39 | 1.57 |
| MTU 1,420 instead of 1,280 | 1.35, 1.14, 2.64 | 1.35 |

Only segmentation offload is clearly outside the noise: it is worth 2.5 times. The 1 MiB buffers stay
for long round trips, which this test does not have, and the MTU stays small for cellular links.

In a profile of both agents, ChaCha20-Poly1305 took 26% of the samples, `memmove` 14% and TCP
checksums 3%; no other function outside the kernel reached 1.5%. The cipher alone would thus allow
about four times the rate. At 2.1 Gbit/s the receiver made about 1,500 `recvmmsg` calls a second, so
system calls are no longer the limit. What remains is the five copies on the sending side, which we
did not try to remove.

We expected a second thread to overlap the stack with the cipher. It showed no gain: in four
interleaved rounds `--threads 1` carried 1.5-3.1 Gbit/s, 2 carried 1.3-3.2 and 3 carried 1.3-2.9.

## Against the peers

Gbit/s in six rounds, with every tunnel at `nice -20`:

| tunnel | rounds | median |
|---|---|---|
| Ceview, through `--forward` and `--expose` | 1.35, 1.54, 2.52, 1.22, 1.50, 2.77 | 1.52 |
| Ceview, `--tun` | 1.66, 1.42, 1.96, 1.69, 1.73, 3.12 | 1.71 |
| nebula | 0.68, 0.28, 0.32, 0.34, 0.33, 0.94 | 0.34 |
| wireguard-go | 0.38, 0.36, 0.32, 0.38, 0.55, 0.37 | 0.38 |

The worst round was 1.99 times nebula, just short of the target; the others were 2.9 to 7.9 times.
Against wireguard-go the worst was 2.7 times. The load may hurt the multi-threaded peers more than
it hurts Ceview, so the ratio on a quiet machine can be lower than these medians suggest.

## A hub

Through real agents, 10,000 connections were opened and used one after another in 9.1 s. The client
agent grew from 15 MB to 51 MB, which is 3.6 KB for each proxied connection, and one stream beside
them carried 1.45 Gbit/s. The proxy allocates its 64 KiB buffer for each read and frees it when the
read would block; two fixed buffers for each connection would have reserved 1.3 GB.

## Idle memory

These first attempts missed the target. `agent-memory.md` has what met it.

| build | RSS, MB | anonymous part, MB |
|---|---|---|
| first measurement | 22.1 | 9.3 |
| without transparent huge pages | 13.9 just after the page cache was dropped, else 15.4-15.7 | 2.0 |
| and fat LTO with one codegen unit | 14.8 and 15.7 | 1.7 |

The rest is the program's own file, which is clean and shared between processes. The one binary
holds 20 MB of code, and the kernel maps cached pages in large runs around each one that is
touched: in the regions that the agent uses, most 512 KiB blocks were wholly resident.

We expected LTO to help. It removed 2 MB of code but raised the resident part from 7.9-8.7 MB to
10.0 MB, presumably because it no longer keeps each crate's functions together. It changed
throughput by less than the noise (1.60-1.79 against 1.37-1.74 Gbit/s) and lengthened the build, so
it stays off.

Unmapping the start-up code with `madvise` would lower the figure and free nothing, because the
pages stay in the cache. We did not do it. A separate agent binary, or a symbol ordering file, would
be the real remedy.

## Fuzzing

Each libFuzzer target in `fuzz/` ran for 4 minutes without a sanitizer, and none failed:
`control_frames` 10.8 million inputs, `tunnel_packets` 8.3 million, `proxies_and_dns` 7.1 million,
and `stack_packets` 15,064 scripts of up to 150 actions. The seeded form of the last had already
found one fault, which `tcp-stack.md` lists.
