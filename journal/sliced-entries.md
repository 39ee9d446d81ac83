# Long entries in slices

## Problem

Each entry delays every rule change behind it, and the target is 10 ms at 500,000 nodes. Several entries on the path of an ordinary rule change took 20 to 570 ms
(`timers-by-cohort.md`). Times are the thread's CPU time in `benches/scale` and `benches/policy_edits`. The old and the new build ran side by side on 16 reserved cores of a busy
machine, three times each.

## Each step's own gain

| step | longest entry of | before, ms | after, ms |
|---|---|---|---|
| barriers examine 1,024 nodes, and remember those that they have examined | a one-grant edit of 50,000 grants, median | 21-28 | 1.9-2.7 |
| | a rule change for every node, with 5% offline | 5-11 | 1.2-2.0 |
| | the first one after a fifth went offline | 130-189 | 6-9 |
| the search for open flows in slices | a removal that nobody acknowledges | 436-586 | 7-8 |
| | a removal after a fifth went offline, in one run with its barriers | not measured | **13** |
| groups of 4,096 pairs, forgotten four in an entry | the acknowledgements that close them | 66-113 | 4-7 |
| no search while a large change spreads | two removals in a row | not measured | 4-5 |
| cut-offs in slices of 384 | a deadline that cuts off 25,000 nodes | 210-291 | **100-103** |
| addresses in pages, and no read of the identity for an address edit | the start of a renumber | 184-244 | **112-183** |
| the key index stores hashes, and is left out of a snapshot | a rotation, in all | 7.9-10.7 s | **8.6-9.7 s** |
| | encoding a snapshot; its size | 1.9 s; 282 MB | 0.8-1.0 s; 249 MB |

## Barriers

We suspected `draft_rule_edits` for the one-grant edit. The time was that of the barriers: every change that added a rule read each offline node again, and that benchmark has no
connected node.

| option | verdict |
|---|---|
| Store the rules in the barrier, and evaluate a pair when a removal needs it | A retag or a renumber would have to evaluate every pair first, and each barrier keeps a rule set. Not built |
| Examine a bounded number of nodes at a change, and a large outage in the background | Chosen. A barrier is valid whenever it is set, and a pair without one only counts as having every rule |

A change in the first 10 to 20 s of a large outage therefore leaves most pairs without a barrier, and its rollback waits for them. A returning node of such an outage needs one more commit even
if no rule has changed.

## The search

A search stores its cover and its position, down to a hub's next peer. A pair is judged once, at any time after the change, which is all that a whole search promised. The change counts as
unsearched until the last slice, so every gate stays closed. Queue reviews are dropped whenever a slice adds flows. A dry run finishes the slices on its copy.

The first version classified each slice's nodes under all rules: 23 ms for 4,600 pairs, and six times the CPU time of the whole search. Grouping nodes by their tags first gained nothing, because
the peers of a hub are all from different sites. A removal without a retag now compares only the removed rules and those that share a port with them, and classifies by bitmaps. The slices
still take 1.2-1.4 s in all, against 0.5-0.65 s for one entry.

## Changes that start faster than their searches

With `overlap=true`, 600 rule changes for an isolated site of 800 nodes kept half a core busy for over 40 s. Each search took about eleven slices, 10 ms apart, and a change
arrived every 30 ms. Release 0.4.0 had searched inside each change's entry, which slowed the operator down instead.

| option | verdict |
|---|---|
| Look up a slice's pairs in the barriers, instead of reading every barrier | Built, but it only shortens a slice. The number of slices stays |
| Skip the pairs that a barrier keeps from having the removed rule | Rejected on paper. A change sets barriers only when every earlier one is searched, so these pairs had few |
| Queue a change while four wait for a search | Rejected on paper. It delays rule changes, which `overlap=true` exists to prevent |
| The waiting changes share one search | Chosen. As in a group commit, the backlog ends within two searches of the last change |

A shared slice lists its pairs once, and divides them into classes by the contested rules of all its changes, their barrier, and the changes that can concern them. It judges one pair of each
class under each change. If that leaves over 4,096 verdicts, it takes a smaller slice. A change that retags, spans parts or ends a stage searches alone. Groups with equal histories are merged when a
slice touches them, or each search with other slice boundaries would add groups.

## The allocator

Entries of 160 to 230 ms appeared in steps that otherwise take 2 ms. They were `madvise`: whichever thread frees a page after the purge delay purges every arena. A controller now purges on a
thread of its own. The benchmark turns purging off, so it does not measure that thread.

## The cost of each entry

On real machines, 16 replicas committed about 1,000 entries a second in a rotation of 500,000 nodes, and `apply` saturated. The benchmark had missed it, because its nodes answer every wave in
100 ms. `--slow` makes that 4 s.

- Each entry tested every switch wave against the reachable nodes, also after the rotation was `enforced`. The offline nodes keep all waves pending.
- The sweep read each node with an unacknowledged wave, whatever the wave's age. It now finds the late nodes in the column of acknowledgements and the backlogs.
- Each second read the record of every switched key's owner, to look for earlier instances.
- A scan of the watermarks rebuilt a key's list of confirmers whenever any of them had answered. It now does so only once the first has.
- The progress of a rotation listed a node once for each wave that it lacked.

## Still over 10 ms

| entry | ms | why |
|---|---|---|
| a renumber's start; its retirement | 112-183; 107-123 | One generation writes every record (R10). About twenty passes take 5 to 10 ms each. Waves would need rules that match both ranges meanwhile |
| a wave of a rotation, with the reports of its entry | 30-32 | Cache misses in the key table and the backlogs. A smaller index did not change the total |
| the sweep at a deadline, with 25,000 late nodes | 100 | It lists the responses of each one |
| the first policy, of 27,000 or 50,000 rules | 51-61; 200-280 | It classifies every node under every selector |
| a hub's revocation | 35-46 | One generation for 34,000 peers |
| a retag of all nodes | 1,200-1,800 | One generation (P6) |
| a slice of a peering pass; a batch of requests for peerings | 16-27; 15-19 | The selection of groups is not divided. Slices of 40% of the size did not shorten the longest |
| the acknowledgement that frees a generation for the whole fleet | 40-63 | It drops the table of deltas |

The rollback of a removal with a million open pairs reads every pair twice, and so does each sweep after its deadline. In a dry run the rollback took 3.5 s under all rules. It now evaluates only
those that share a port with a removal: 415 ms in one run of `benches/scale`. `change show`, which predicts that rollback, went from 6.1-7.1 s to 3.3-4.0 s.

## Reads

`benches/answers.rs` of `ceview` runs the commands against a real controller, and prints the longest entry meanwhile. `docs/performance.md` has the times. A whole `node list` went from 3.7-4.4 s
to 2.1-3.0 s: a page filters in ID order and starts at its cursor, and the client decodes one page while it requests the next. These were not measured apart.

That benchmark showed entries of 0.5 to 3.2 s. We suspected the large answers, with which they coincided. A profile of context switches showed `apply` waiting for the state's lock, which the
task for check requests held while it built a round for the nodes of silent replicas. It now polls a clone, and the longest entry during a command is 11 ms. Publishing a clone after every entry would end that kind of fault, but the next entry would
then copy each leaf that it writes: the acknowledgements of a rule change take 190-230 ms beside a reader, and 40-65 ms without one. It was not built.

A controller's memory without sessions was 963 MB, and is 970-980 MB after its start. The smaller key index, address pages and peering lists do not show in that figure, and we did not find out why.
