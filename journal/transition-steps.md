# Time spent inside `apply`

## Problem and roofline

Entries are applied in order, so a rule change waits for whatever is ahead of it. At 40,000 nodes a rotation's wave took up to
300 ms on saturated cores, and the search for open flows ran ahead of the next rule change.

A rule change needs a few bitmap operations and one notice for each node, about 0.1 ms before the first notice. A transition's step
reads 660,000 peering ends (11 MB), writes four bytes for each, and edits 40,000 records: about 10 ms at one core's memory
bandwidth and a few cache misses for each node. Rule changes are now near their limit. Steps take four to ten times theirs, spread over
key indexes, allocations and hashing, with no function above 9%.

## Each change by itself

`cargo bench -p ceview-rollout --bench scale`, ms, three alternating runs on a busy machine. Each column adds to the one before.
The benchmark builds every node's delta; a replica builds a fifth of them.

| entry | before | delta table, hashed key index, removals in order | tag index, packed peerings |
|---|---|---|---|
| rule change for every node, to the first notice | 2.3-3.9 | 7.4-9.2 | 0.5-0.7 |
| renumber: accept | 65-100 | 54-76 | 56-70 |
| renumber: acks and switch | 47-63 | 33-45 | 38-46 |
| rotation: offers and accept | 210-278 | 67-104 | 85-100 |
| rotation: acks and switch | 106-151 | 72-117 | 74-94 |
| rotation: confirmations and retire | 138-227 | 93-133 | 102-130 |
| snapshot in mid-rotation, MB | 85 | 43 | 43 |

The renumber rows show the delta table alone. Ordering removals made the first row slower, because it reads each node's tags for a rule
from `*`; the tag index, earlier judged not worth its invariant, more than repaid that. Classifying a renumber's
nodes only by rules that name addresses does not show here, since the benchmark has none.

`freight.toml`, one run each, with other work landing between the first two:

| median; worst, ms | removals in order | later, with the tag index | and waves of 8,192 nodes |
|---|---|---|---|
| every node: removal closed | 25; 38 | 18; 22 | 15; 26 |
| every node: p99 | 82; 104 | 116; 150 | 109; 158 |
| one site: p99 | 20; 37 | 14; 33 | 13; 22 |
| one site: `enforced` | 40; 284 | 36; 236 | 36; 294 |
| longest entry of the rotation | 236 | 299 | 57 |
| rotation `enforced` | 2,837 | 3,485 | 2,625 |
| worst p99 during a transition | 498 | 547 | 378 |

We expected bounded waves to slow the rotation, because each node gets two updates for a step. In that run they did not. A node would
get one update for each wave if they were cut by ID, so the nodes with the most peers go together. The rise of the second row was not
bisected.

## What remains

- A rule change that is submitted with a rotation takes 130-290 ms to be saved, and no entry ahead of it takes over 31 ms. All
  38,000 nodes generate, sign and persist keys on the controllers' cores and disk then. Pacing the key requests was not built: on
  separate machines most of that contention does not exist.
- A renumber's accept step is one generation, because rules and addresses change together (R10). It takes 130-260 ms under load.
  `enforced` then needs two rounds of delivery, group commit and acknowledgement, and a rule change's single round takes 270 ms.

## The longest entries

The target is 20 ms at 40,000 nodes and 100 ms at 400,000. The figures are from `benches/scale.rs`, on a busy machine.

| entry, ms | 40,000 | 400,000 |
|---|---|---|
| a rule change for every node | 2-3 | 22-24 |
| the sweep of each second | 8-12 | 96-99 |
| a pass over the peerings that also makes 50,000 edits | 63, 65, 70 | 869 |
| a pass that only plans, and then 12,000 edits an entry | 24, 25, 31 | 424 |
| the start of a renumber | 41-54 | 470-573 |
| a retag of every node | 109-157 | 1,390-1,430 |

Keeping the plan in the state also ended the planning for every 50,000 edits: all passes at 400,000 nodes took 5.8 s and not 33 s. The plan
itself still reads every node and peering, and no function in its profile has half of the time. A retag and the start of a renumber are one
generation each, which P6 and R10 need. Splitting them needs entries that prepare a generation without publishing it, and is not built.

## The sweep and the plan

On real machines an entry that ran the timers took 25-35 ms at 40,000 nodes while they enrolled. The sweep read the node table four times,
and we expected one pass to fix it. That gained nothing. The time was in rebuilding the table of unresponsive nodes each second, which after
an enrollment or an outage has every node for a grace period, and in listing them although no deadline was near.

`benches/scale.rs`, 40,000 nodes, ms, three alternating runs on a machine with a load of over 100. Each column adds to the one before.

| | before | one pass over the nodes, fewer lookups in the plan, switch waves | only changed entries of that table are written |
|---|---|---|---|
| three sweeps, together | 28, 21, 34 | 31, 55, 38 | 26, 12, 12 |
| the longest of them | 12, 8, 12 | 11, 19, 13 | 10, 6, 6 |
| the plan and three sweeps, together | 45, 49, 68 | 57, 55, 77 | 101, 32, 32 |
| the longest of them | 24, 24, 35 | 27, 26, 38 | 70, 21, 21 |
| a renumber after its start, the longest entry | 33, 24, 36 | 46, 29, 39 | 99, 25, 28 |

The last column needs the one pass, which finds the silent nodes. The fewer lookups of the plan are within the noise: it still classifies
every node and reads every peering.

A renumber's switch now goes in waves of 8,192 nodes, like a rotation's. The last row does not show it, because the retirement is as long
and is still one generation. Cutting it would give views that no test has yet, with one end retired and the other not, and the simulation's
fleets are too small to reach a second wave. Each switch wave looks at every unswitched node again, so at 400,000 nodes the steps together
took 2.3 s and not 1.1 s.

At 400,000 nodes, in one run each, the longest of three sweeps went from 92 to 71 ms, and their sum from 260 to 144 ms. The plan stayed at
about 350 ms.
