# Policy parts: a design that is not built

## Problem

Teams share one file, one permission and one queue. [Exact blockers](queue-blockers.md) shorten the queue, but a removal that an isolated site holds
still delays every other team.

Rules only add access, so the policy can be a union of named parts. A flow that passes is then allowed by some part, and P2 holds for the union if
each part has only its old and its new version in force. That is the argument for one queue for each part.

## State

| table | content |
|---|---|
| `Mesh::policies`, `Mesh::rule_changes` | stay as they are, and are the part `main`. The encoding of version 5 is unchanged |
| `parts: OrdMap<PartName, Part>`, an added field | a `PolicyStore` with its `RuleQueue`, a `RuleChanges`, and the destination selectors |
| `rules: Arc<RuleSet>`, with a count for each rule | the union. Views, peerings, `HolderIndex` and usage read it instead of `policies.current().rules`. Two parts can hold the same rule, so a part's delta changes the union only where a count reaches or leaves zero |
| `Change::part`, `PolicyRequest::part`, `WriteScope::PolicyPart(name)` | added fields, and one variant |

`RuleQueue::list_blockers` and `RuleChanges::count_startable` take the store and the started changes as arguments, so they work on one part unchanged.
Three things in `RuleChanges` and `Enforcements` belong to the whole mesh and have to move out:

- `Barriers`, because a node has one session. A barrier's limit is what the union and the removals of all parts can pass.
- The identities from before a retag, which the lazy search reads from later changes. The simplest way is to search every part before any retag starts.
- The order of `enforced`. It stays global: generations are one sequence, and a node that has a generation has all earlier ones.

## What a part waits for

A search compares the part's old rules with the *union* after the change. A flow that another part still allows is not removed, and holds nothing.
If that other part removes it later, its own search finds the pair. When any part starts a change that adds rules, `forget_allowed_flows` runs for
each part that has removals.

A part's queue waits only for its own removals, and for a restore. Changes complete in order within a part, and not across parts.

A change to one part must not cost time for all 200. `RuleChanges::start_changes` now diffs two whole rule sets, and each unsearched change holds
two. It has to take the delta of the union instead, and keep the part's rule sets only. `advance_rule_changes` visits only the parts that have an open
change.

## Commands

| command | rule |
|---|---|
| `policy part create NAME --dst SELECTOR...` | admin only. Parts may share destinations |
| `policy apply FILE --part NAME` | Each rule's destination must be one of the part's selectors, or a narrower network. The check is on selectors and not on today's nodes, so that an enrollment or a retag cannot take a rule out of bounds |
| `policy part remove NAME` | refused until the part is empty and has no open change |
| `policy get`, `history`, `diff`, `rollback`, with `--part` | each reads that part's store. `--if-match` and a file's base name a change of that part |
| `token create --scope policy:NAME` | may apply, roll back, start and abort in that part, and may not retag |

A part can use the `groups` and `hosts` of its own file only. Otherwise an edit of `main` would change the rules of other parts outside their queues.

## Tests

The `tests` of `main` run against the union. Parts start in any order relative to each other, so checking the saved versions is not enough:

- A `deny` test has to hold for the union of every current and queued version. It holds for a union exactly if it holds for each member, so a new
  version is tested alone, and edits of two parts never conflict. A new `deny` test runs against every current and queued version of each part.
- An `accept` test can depend on any one part. It has to be met by a single part in all of that part's current and queued versions. Two removals in
  different parts could each rely on the other, so such a request is conditional on the revisions of the parts that it relied on.

## Retags

A retag changes verdicts in every part that has a selector which the node gains or loses. It gets an entry in each of those queues, starts when it
heads all of them and none has a blocker, and opens a `RuleChange` in each. Entries are in saved order in every queue, so two retags cannot wait for
each other. A part that gains such a selector while the retag is queued has to get the entry too, ahead of the change that adds the selector.

A held part thus delays the retags that touch it, and those delay the other parts that they touch. That is the remaining coupling, and
`change show` has to name it. `node revoke` stays the quarantine that never waits.

## History and rollback

Each part has its own texts and versions, under one byte limit for all. Retags stay in the history of `main`. A rollback of `main` restores tags as
it does today; a rollback of another part restores only its text. A renumber translates every part in one entry, and is refused if any part cannot be
translated.

## Checks

The oracle and the history checker need one range of versions for each part, and accept a flow that any part's range allows. The gate to remove is
the one that makes a retag wait for every part that it touches.
