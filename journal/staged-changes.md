# Staged and unconfirmed rule changes

## Problem

A wrong rule reached all 200 sites in about 20 ms, and nothing undid a rule that locked its operator out. A staged change must have two versions, with
each pair of nodes on exactly one. An advance for one site must cost what a change for one site costs, also if the rule is for the whole fleet.

## How a node learns its version

A flow follows its destination. None of the rejected options was built.

| option | objection |
|---|---|
| List the advanced destinations by name in the rules | Every source holds a rule for each destination: 16 million for 40,000 scanners and 400 servers. Each advance goes to the whole fleet |
| A hidden tag, and selectors that can be intersected with it | An advance is a retag, which reaches only the site and its peers. But every evaluator of selectors changes, identities gain a field that no operator may see, and agents of 0.4.0 cannot take part |
| A list of withheld rules in the node's view | It needs a new agent, and a fallback for an old one that enrolls meanwhile |
| Sources hold both versions, and a destination only its own | Chosen. Nodes hold ordinary rules, and an advance reaches only the destinations that move |

The price is that only the receiver filters the flows on which the versions differ, until the stage ends. A node that matches both ends of such a rule
gets it with its own name as the source. That edit is its own, so a start or an end with a `*` source does work for each destination.

## What the controllers track

The union of the parts has the rules of both versions, as if the added ones were another part. Peerings, admission barriers and the search for removed
flows read only that union, so they did not change. The start is a change that only adds, and the end is one that only removes. An advance moves within
the two versions, so P2 needs no gate for it and it never queues.

A first draft ended a stage like any removal. That would hold the queue for a site that was advanced long ago and went offline later. The end now skips
the destinations that have acknowledged their version. Their own steps are not enough for that: if another part removes the same flow meanwhile, the union
still allows it, and no search records the pair. A stage therefore also keeps the generations of retags, and of removals that share one of its ports.

Other changes edit a node's rules as if there were no stage. The same generation then adds or removes each staged rule outright, for the nodes that it can have
disturbed. That needs no record of what a node had, and covers retags, renames, renumbers and a rule that two parts share.

## Removals beside a stage

The guess that the search for removed flows could ignore stages was wrong. A model's test removed a flow from `main`, or revoked its grant, while another part had it staged and its
destination was isolated. The change completed in 13 ms and the flow kept passing: the union still allowed it, the source passed it by the staged rule, and the destination by the old one.
The oracle missed that, because it counted either version of a stage as in force for a pair.

| option | objection |
|---|---|
| Search each destination's own rules, and store a flag with each pair | Every reader of the stored pairs assumes that either end closes one, and grants use none of them |
| Refuse a removal that overlaps a stage | A revocation must never wait for another team |
| Store the intersection of each removed rule with each staged one, as two bitmaps | Chosen. It costs nothing without a stage or a shared port. A destination is dropped once it acknowledges |

## A stage after a removal

In the opposite order, a removal completed by its source's acknowledgement, and a later stage gave that source the flow while the destination was still offline.
The same held after a retag, the revocation of a grant and the abort of a stage. A held removal even completed, because the union allowed its flow again.
An unstaged change has no such leak: its source holds exactly one version, so whatever passes is allowed by that version.

The options were compared by argument, and only the last was built.

| option | objection |
|---|---|
| Withhold the staged rule from a source, toward that destination | Rules only add access. `tag:scanner -> tag:server` without one server is a rule for each other server, which each enrollment changes |
| Give sources a staged rule only toward advanced destinations | The same list, and each advance goes to every source |
| Queue a stage behind every offline destination | A fleet of trucks always has one |
| Replay the destination's backlog | A node that is cut off, or an earlier instance, has a lease and no backlog |
| Keep what each generation removed while a member lacks it, and queue a stage only for a pair that it would reopen | Chosen |

A record has the removed rules and the previous identities, and no pairs. So a change pays only for a copy of its removed rules, and the search runs only for a queued stage
that shares a port with a record, or after a retag. It stops at the first pair, which the state keeps so that later entries check only that one. It is not sliced, and was not timed.

An active grant does not excuse the flow, because it can expire while the destination still holds the removed rule. The abort of a stage records no removal for a destination that was
never advanced. Without that, correcting a staged file and staging it again would wait for every offline site.

The wait is longer than necessary in two cases. An acknowledgement is only a lower bound, so a rule that was added and removed during the destination's outage counts as held. And a network in a removed rule
counts as `*`, so that a renumber need not translate the records. `change start` ends both waits.

## Where the new version is kept

The change stays in its part's queue until the stage ends. The renumber's translation, the tests of `main`, the destinations and the abort already
handled queued changes.

The first plan was to queue later changes behind it. A later file contains the staged edits, so an abort would have started it at once, and given the
rejected rule to every site. The part refuses them instead. For the same reason a later change does not confirm an earlier one, as it does on some routers.

## The timer

| option | objection |
|---|---|
| The leader submits a rollback | It needs a parse and the tests, can be refused, and can queue behind the removal that it should undo |
| A stage in which every node is advanced, and which `apply` aborts at a time on the replicated clock | Chosen. The old version is never given up, so it follows a renumber and the abort cannot fail |

## Cost

These are for 40,000 nodes and 200 parts, on a busy machine.

| | change for one site | advance of one site |
|---|---|---|
| Preparing and applying the entry, median of 100, worst of 3 runs (`policy_limits -- "200 sites"`) | 2.3 ms | 0.6 ms, or 1.0 ms with a `*` source |
| From the request to `enforced`, in a debug build (`freight-control-staged-40000.toml`) | 28 to 56 ms, in 2 runs | 16 to 32 ms, in 1 run |

The first lab runs took 512 ms for each advance. A later step left the state `enforced`, so no event ended the client's long poll. Each step now logs one.

The start and the end of a stage are each one entry. With 20,000 destinations it took 87 to 242 ms, and it is not sliced.

## Checks

The oracle adds a version for each step, and derives the steps from the operator's requests and the clock. It compares each node's inbound verdicts with
its own version. The model check and the simulation fail without `Gate::StagedRules` and without `Gate::StagedDestination`. The model check and two scripted simulations each fail without `Gate::StagedSource`, and without `Gate::ReopenedFlows`. 400 random seeds with stages did not notice the first, so a
further schedule keeps every flow staged in one part, and fails within 40 seeds.

The lab's checker has its own model. It accepts a packet only if the destination was on a version that allows it, and requires delivery from the time
when the destination applied such a version. `faults/staged-rules.toml` runs it on real nodes. It does not model the timer, or a stage that waits in a queue.
