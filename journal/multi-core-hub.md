# One node on several cores

## Problem

A node ran on one core. A hub with 20,000 tunnels needed 46 s to retire a key, and eight peers together got 3.6-3.9 Gbit/s.
Packets to one peer have to keep their order, and none may leave under old rules after the acknowledgement (R4).

## Options

| option | result |
|---|---|
| A data plane for each share of the peers | Not built. Each update would need a barrier across them, and the relay links and key confirmations span all peers |
| Fork and join the cipher within a turn | Not built. The cipher is a quarter of the profile, which bounds the gain at 1.35 times |
| One serial turn for state, and jobs for arithmetic, copies and system calls | Chosen |

Jobs wait in the scheduler's queues with their class, so updates still go first. Inbound packets are filtered after
their decryption, so R4 needs nothing there. The send queues are flushed before an update is applied.

## Handshakes

`scenarios/single-hub.toml`: 39,000 peers, with 8 workers in the hub's process, on an idle 32-core machine.

| version | rotation complete, s |
|---|---|
| handshake steps as jobs | 9.1, and 9.1 with 4 workers |
| and sends on other workers | 4.5; a later commit took 4.9, 5.3 and 5.3 |

We expected the arithmetic to be the limit. It was the one `sendmsg` for each echo and handshake message, which on loopback
also runs the receiver's wakeup. Of the 5 s, 1.4 s pass before the rotation is `enforced` and 1 s is the drain of the old sessions.

## Packets

`benchmarks/throughput.py --clients 8 --server-cores N`, Gbit/s with `--tun`. The peers are Debian 12's builds from 2022.

| version | to the hub | from the hub |
|---|---|---|
| release 0.1.0 | 3.9, 3.7, 3.6 | 2.9 |
| wireguard-go; Nebula, 8 cores | 1.1; 0.8 | 2.1; 0.9 |
| now, 1 core | 3.5, 3.6, 3.6 | 1.4, 2.8, 2.9 |
| 8 cores, with the socket read in the node's turn | 9.3 | 9.9 |
| 8 cores, with the socket read in a job | 8.1, 9.2, 10.8 | 6.9, 8.9, 10.5 |

The target was four times one core, and this is 2.5 to 3.2 times. The hub keeps only 3.9 to 4.6 cores busy, and a packet costs
1.5 times the CPU that it costs on one core. Waking threads is 13-16% of the profile on this virtual machine, and copies between
cores 8-12%. When the hub sends, its turn is 22% of its CPU time and the interface's reader 19%, so the turn fills a core at 4.6. Half
of that turn is its two copies of each packet. When it receives, the read job is 17% and the turn 9%. The read job was meant to double
the rate, and its gain is within the noise.

With the pipeline always on, one stream through the userspace stack fell from 3.4-3.9 to 1.5-2.4 Gbit/s, with no drops and no
full core: each handoff adds latency. Batches therefore go to other workers only when several addresses have bulk traffic.
That alone gained nothing on a busy machine, because the tasks of the stack still moved between workers. Without `--tun`, a node and its
applications now share one thread, and the others run only jobs: 3.0, 3.6 and 3.5 Gbit/s.

## Shedding

A full socket buffer drops the same share of every peer. In the model in `shedding.rs`, two senders offer three times the
receiver's capacity. Three light senders lose over half of their datagrams without shedding, and none with it.
