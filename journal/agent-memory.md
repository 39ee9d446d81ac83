# The resident size of an idle agent

## Problem

An idle agent should stay under 12 MB. It had 14.0-15.7 MB, of which 2 MB was anonymous and 2 MB the C
library. The rest was pages of the one binary, which holds 19 MB of code for the controller, the lab and
the command line too. `throughput.md` has the earlier attempts.

The kernel maps at least 64 KB around each page that is touched, and more where the page cache holds the
file in large folios. The same binary had 12.9 MB after a copy in 4 KB writes and 14.5 MB after `cp`. So
the figure depends on how much unused code lies near used code, and on how the file was installed.

## What each step gained

Each row includes the ones above it. RSS is that of a client agent 3 s after 200 TCP round trips, with the
binary copied by `cp`, which was the worst way that we found. One run each.

| build | RSS, MB | resident code, KiB |
|---|---|---|
| 0.1.0 | 15.7 | 9,324 |
| one codegen unit for dependencies and the agent's crates | 15.1 | 8,776 |
| the agent's futures compiled in its own crate, and subcommands built lazily | 14.5 | 8,376 |
| `layout.ld` moves other crates' code to another segment; the binary's crate at `opt-level = "s"` in one unit, without the lab's futures | 12.0 | 6,032 |
| it also moves their constants, and the command line's HTTP and JSON code | 11.2 | 5,596 |
| four units for the binary's crate, which cuts its build from 71 s to 27 s | 11.4 | 5,800 |

The last binary had 11.0-11.2 MB when it was linked in place, stripped by `install`, or read from a cold
disk, where 0.1.0 had 14.0 MB. Nearly all of the agent's segment is resident, so the page cache can add
little. No page is released or hidden: the agent just has fewer neighbours.

`benchmarks/throughput.py` agrees: 11.2-11.5 MB against 14.7-15.2 MB in eleven alternating runs, with a
median throughput of 2.25 against 2.23 Gbit/s and a range of 1.6 to 3.5. An agent with `--tun` has
13.6-14.0 MB, of which 3.2 MB is anonymous. A clean release build took 158 s on 32 busy cores.

Those builds used LLD, Rust's default on x86-64 Linux. GNU ld gave 11.3 MB, but it puts the constants into
the second executable segment. No ARM build was measured.

## What did not work

- We expected the third row to gain 2 MB. A trace of page faults showed why it did not: generic functions
  are spread over all codegen units, so parsing one command line still touched 26 of the 48 blocks of the
  binary's crate. Lazy subcommands also reordered `--help`, and were dropped.
- Fat LTO had not finished its last, serial step after 4.5 minutes of CPU. It also merges all crates into
  one object, which leaves a linker script nothing to sort by.

## What was not built

| option | objection |
|---|---|
| a second executable for the agent | two files to install and upgrade together, or `ceview agent` stays large |
| packed relative relocations, which would save most of 0.8 MB | needs glibc 2.36 at run time, and the binary needs only 2.34 |
| a list of hot functions from a profile | thousands of generated lines that go stale with each release |

## The script was deleted

The 12 MB target counted pages of the binary, which are shared and which the kernel can drop. No user gained from
it, so the linker script and the codegen settings are gone. The budget is now 4 MB of anonymous memory.

| way to keep huge pages out of an agent | result |
|---|---|
| execute the binary again with `MIMALLOC_ALLOW_THP=0` | Worked, at the price of a second start that fails if the binary was just replaced |
| `prctl` at the start of the command | 7.4 MB anonymous: the allocator has faulted three huge pages before `main` |
| the allocator's `no_thp` feature | Chosen. A host of thousands of nodes opts in through the environment, as the lab's hosts do |
