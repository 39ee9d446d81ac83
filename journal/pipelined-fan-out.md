# The path of a rule change at 500,000 nodes

## Problem and roofline

In `freight-control-500000.toml` a rule change was applied after 143-154 ms and released after 499-575 ms. The target for the nodes is 150 ms, and **it is still missed**.

| stage | floor, by arithmetic | with 31,000 sessions | with 165,000 |
|---|---|---|---|
| commit at an outer region | three one-way delays of 15 ms | 45 ms | 45 ms |
| packets | 33 for 1,000 proxied sessions; 600 leave at once, then 20,000 a second | 21 ms | 240 ms |
| sealing and writing | 2 µs a session on 8 threads | 8 ms | 41 ms |
| the lab's nodes | 12 µs each on 32 shared cores | none on real machines | 190 ms for 500,000 |

So with five controllers the pacer sets the time. It learns a higher rate only from prompt acknowledgements, which the lab's nodes cannot give on shared cores. With 16 controllers
the same floors add up to about 100 ms.

## What the profile showed

It was taken at 250,000 and 100,000 nodes.

| finding | change |
|---|---|
| The dispatcher filled every mailbox before the first was released, and one task then released them. Each pass took 0.5 µs a session, in cache misses | It sorts the sessions by proxy without touching them, and fills and releases chunks of 512. Each pass prefetches, and each chunk has its own copy of a delta |
| Every change was parsed in full, because the lab ends its policy with a comment that changes. So do generated policies | The text around the top-level object is a section of its own in the incremental parse |
| Each switch wave, and each enrollment, made the next change classify every node: 32 ms for 100,000 | A switch no longer outdates the classes. Every replica refreshes the cache in the background, in at most 5% of a thread |

One queue for each proxy, from which its task builds its own notices, would take the dispatcher out of the path. We did not build it: the packets take longer than the dispatcher now does, and
the order among a session's notices would need a second mechanism.

## Gains

The first change alone, at 100,000 nodes on 16 reserved cores of a busy machine. The busiest controller has about 33,000 sessions, as each of 16 has at 500,000. There were three alternating runs of each
build, with six changes in each.

| ms | before | after |
|---|---|---|
| from `applied` to `released`: median, and range | 90, 57-137 | 47, 31-83 |
| p99 of the full agents, median of each run | 173, 141, 203 | 128, 166, 147 |

The p99 shows no gain beyond the noise. The changes to the cache were not measured by themselves. All changes, with other work on `apply`, in one run of `freight-control-500000.toml` on 32 cores:

| ms | before | after |
|---|---|---|
| `applied` | 143-154 | 84-98 |
| `released` | 499-575 | 308-588 |
| p99 of the full agents | 483-642 | 347-601 |
| `enforced` | 746-855 | 660-852 |
| worst p99 in the rotation; in the renumber | | 877; 1,832 |
| rotation; renumber, s | 40; 15 | 35; 11 |

The worst change in the renumber waited behind its accept step, which is one entry of about 1 s.

## A failed attempt to separate the lab's CPU

`control_only.low_priority` gives those nodes only idle CPUs. With it, 16 controllers and 500,000 nodes were to show what real machines would. They do not fit 32 cores: each controller applies the
whole log, first contact took about 100 s, and a rotation 128 s. Three alternating runs at 100,000 nodes with the option lost up to 1,100 CPU seconds to the virtual machine's host, and showed nothing.
