# Flow diff and policy tests

## Problem

A dry run has to say which flows open and close, and between how many nodes, within a second at
40,000 nodes and 20,000 rules. Policy tests ask a similar question before every rule change is
saved, so their time is part of the time from submission to enforcement.

## Options

1. **Compare the rules.** Cheap, and wrong in both directions: a removed rule that another one
   covers closes nothing, and a retag changes flows with no rule changed.
2. **Evaluate every pair of nodes.** Exact, but 1.6 billion pairs. It is the reference in
   `crates/ceview-policy/tests/flows.rs`, on eight nodes.
3. **Evaluate every pair of classes,** where a class is the nodes that match the same selectors. The
   freight fleet has about 400 classes. This was the first plan, and was dropped before it was
   built: 20,000 rules that name single nodes make every node its own class, which is option 2.
4. **Treat a rule as a rectangle of node sets.** Chosen.

In option 4 each selector becomes a bitmap of nodes, interned by content. A rule whose two bitmaps
and service exist on both sides cannot change anything, and a retag simply gives a selector another
bitmap, so rules and tags need no separate cases. For each remaining rectangle, an index finds the
other side's rectangles that overlap it. Only the sources are then split into classes, by those few
rectangles; the destinations of each class are one bitmap subtraction.

## Measurements

`cargo bench -p ceview-policy`, 40,000 nodes in 200 uneven sites, one thread, median of five runs.
Other builds were running on the machine, and operations that did not change between the two columns
moved by up to 45%, so only the rows in bold are gains.

| operation | first version | after both changes |
|---|---|---|
| diff: remove 1 of 20,000 rules | 37 ms | 27 ms |
| diff: replace all 20,000 rules | 93 ms | 56 ms |
| diff: allow-all to 20,000 site rules | 51 ms | 38 ms |
| diff: allow-all on one port to 20,000 node rules | 191 ms | 154 ms |
| **diff: 20,000 site rules to 20,000 node rules** | **562 ms** | **128 ms** |
| diff: retag 1 node | 29 ms | 30 ms |
| diff: retag 20,000 nodes | 126 ms | 127 ms |
| compile 2,000 grants, no tests | 2.1 ms | 2.2 ms |
| **compile 2,000 grants and run 2 tests** | **21.2 ms** | **3.6 ms** |
| **compile 2,000 grants and run 200 tests** | **24.5 ms** | **4.5 ms** |

The two changes touch separate code, so each bold row is one change's own gain.

**Count disjoint rectangles directly.** The case expected to be slowest was narrowing allow-all.
It was not: it has three rectangles. The slow case had 2,000 rules from `*`, each of which grouped
40,000 single-node classes only to find that no rectangle overlapped. With no overlap, the counts are
products of set sizes.

**Run tests on distinct nodes only.** Reusing the diff's index for tests gave short, exact code, but
building it for 40,000 nodes cost 19 ms whatever the number of tests: an eighth of the 150 ms target
for a rule change. Tests need no counts, so one hashing pass now drops the nodes that repeat
another's tags, user and networks, and the index is built on the 400 that remain.

## Not done

Compiling takes about 1 µs per grant: 2.2 ms for 2,000, 25 ms for 20,000 and 174 ms for 200,000 (739 ms
in the worst of five runs). Interning selectors before the sort might save part of that. It was not
tried, because the whole step is under 2% of the target.
