# Compiling and testing only what an edit changes

## Problem

With 50,000 grants, `parsed` came 0.8 to 1.1 s after the request for any edit (`control-plane-baseline.md`). The guess was that the parser was slow.
It was not: at 500,000 nodes a full parse takes 35 to 57 ms, and 100 tests take 450 to 600 ms, because they list and deduplicate every node.

## Parsing

| option | result |
|---|---|
| A cache of compiled entries by their text | Still scans and hashes 4 MB, and sorts the rules again. Not built |
| A syntax tree with dependencies between definitions and their uses | Also covers an edited group, which now costs 40 ms. It needs a second implementation of every error. Not built |
| Parse the changed entries again, between unchanged neighbors | Chosen |

A window of a list that starts and ends with an unchanged entry can be parsed alone, with the same reader and the stored definitions. The old window is
parsed too, and the two give the difference in rules. A count for each repeated rule tells when the last grant for it is gone. Every offset behind a
window is moved. An error, a warning, a limit or an edit outside `grants`, `acls` and `tests` takes the full parse, so messages have one source.

The cache is keyed by content and shared by all copies of a store. So it needs no invalidation, and a dry run or a refused edit only makes the next
difference larger. To find scattered edits without splitting 4 MB into lines, `TextPatch::compute` first bisects at blocks that both texts have.

## Tests

Nodes with the same tags and user form a class. A test runs on one node for each part into which the relevant names and networks split the classes at
its ends. After a policy has passed, only an added rule can break a `deny`, and only a removed one an `accept`, and only if the rule shares a port and
a class at each end with the test. Most edits therefore run no test. This path decides only that the tests pass. A failure takes the full run, which
writes the message. One difference remains: fewer tests at once can stay under the work limit that all of them would exceed.

The classes are rebuilt after any change to the nodes. Keeping them in the replicated state would add work to each enrollment in `apply`, and was not built.

## Measurements

`cargo bench -p ceview-rollout --bench policy_edits`: 500,000 nodes, 20,000 sites, 50,000 grants and 100 tests. Medians of 21 edits in three runs, in ms.
The machine had a load average over 60, and no node was offline.

| edit | request to proposal |
|---|---|
| any, without the cache (parse and tests only) | 490-650 |
| append a grant; alter one | 3.3-3.7; 2.8-3.4. The worst took 6.9 |
| add a test of two sites | 4.7-6.3 |
| add a group member: a full parse, and no test | 40-46 |
| the first edit after an enrollment: new classes, and every test | 327-423 |

What is left of the 3 ms is about ten passes over the text or the rules. A rope and a persistent rule set would remove them, and every reader of a
`RuleSet` would pay for that.

## Missed

- The entry of a one-grant edit takes 21 to 28 ms of `apply`, and that of the first policy 200 to 300 ms. An edit that changes no rule takes 1 ms, so the
  text is not the cause. The suspect is `draft_rule_edits`, which classifies every active node.
- In a fleet that enrolls a node between any two edits, the cache for tests gains a third at most.
- Once a renumber has rewritten a literal, `check_rewritten_literals` parses both whole texts for each edit of a policy with addresses.
- A retag that a test concerns still runs every test on every node.
