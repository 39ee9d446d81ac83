# How a generation is stored, and how a node replays it

## Problem

A gateway that was away for hours has to apply every generation in order (P1), from any replica, also
after that replica was restarted from a snapshot. What a generation means for one node depends on the
state at that moment: the node's tags, its peers, and which of them were switched. The controller
holds only the newest state.

## Options

1. **Keep past states and project on demand.** Persistent maps make a past state cheap in memory, but
   a snapshot would have to serialize hundreds of them with their sharing intact, and a replay would
   be one projection diff for each generation and node. Not built.
2. **Keep global deltas and filter them for each node at send time.** Filtering needs the node's
   attributes as of that generation, which is option 1 again. It also makes each connection read the
   shared state during fan-out. Not built.
3. **Send a diff between the node's state and the newest.** Smallest, but it skips generations, and
   the controller would have to know or fetch the node's state. Kept only as the snapshot path.
4. **Project once, when the generation is emitted, and keep the result until it is acknowledged.**
   Chosen. Each node has a backlog of `(generation, delta index)`. Each generation has its distinct
   deltas, reference-counted, and a bitmap of the nodes that have not acknowledged it.

Option 4 turned out to give the gates for nothing: "every live node has applied it" is
`pending.is_disjoint(reachable)` on two bitmaps, and cutting a node off is emptying its backlog.

The first sketch put an `Arc<Delta>` in each backlog. In memory that is the same, but serde writes a
shared `Arc` once for each holder, so a snapshot taken just after a large policy would have held
40,000 copies. Indexes into a table for each generation avoid a custom serializer.

## Consequences

- A node whose disk is older than its committed ack cannot replay, because that backlog is gone. It
  gets a snapshot and a new incarnation, like a cut-off node, but keeps its keys and its place in
  every gate. It has applied those generations once, and it forwards nothing in between (R19).
- A session never reads the mesh after admission. The state machine pushes notices into a mailbox
  while it is still applying the entry, so the first bytes leave before the gates are evaluated.
- The history hash covers each operation once, not once for each recipient. A hash for each node
  would be 40,000 hashes on the critical path. The node cannot recompute the global hash; it checks
  that each update starts at its own head, and the controller checks the node's head on admission.

## Rules as selectors, evaluated on the node

A compiled rule is `(source selector, destination selector, service)`, and a node holds the rules whose
either side matches it. Two alternatives lost on paper:

- Resolving selectors to node sets on the controller makes every enrollment a rule change for
  everyone with a matching rule, and tells nodes about nodes that they never talk to.
- Interning selectors as labels on peer records makes a new CIDR in the policy an edit of every
  record that it covers, sent to all their peers.

With selectors, a node's delta is a filter of the global delta, and controller and node share one
`RuleSet::allows`.
