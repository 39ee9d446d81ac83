# What holds the queue of rule changes

## Problem

In 0.4.0 any removal between two offline peers held every later rule change for up to a day. In a model's trial with one warehouse offline,
the rollback of that removal queued too. So did the removal of a rule that was added after both ends had gone offline. In neither case can a
flow pass that the rules deny. `overlap` avoids the wait, but [breaks P2](bugs/overlap-by-default.md).

The condition is now that of P2 itself: a change waits only while a flow can pass that neither its old nor its new rules allow.
`RuleQueue::list_blockers` lists the reasons. The gate reads its first item, and `change show` reads all.

## Flows that a later change allows again

| option | objection |
|---|---|
| Treat `policy rollback` specially | A reverted commit that is applied as a file is the same change, and a rollback may restore only a part |
| Keep each removal, and compare it with the current rules in the gate | The removal stays open for a day although nothing denied can pass, and all later changes complete after it. The gate also runs for each log entry |
| Subtract what a change allows from the stored removals when it starts | Chosen. A later removal finds the pair again by its own search, because the pair is still behind |

The gate has to know the result before the change starts, which takes the next rule set. That is computed once for each state of the queue,
and not at all if the change adds no service that a pair has lost.

A stored removal had at most 16 port ranges, which was enough for display. A first guess was that a list of fewer is complete. It is not:
each rule's ranges are cut to 16 before they are merged, and one wide range can swallow them. A removal now says whether its list is complete,
and holds up to 256 ranges. One that is not complete, or that version 5 stored, closes only by an acknowledgement or the end of a lease.

## A rollback behind queued changes

By the time that someone rolls back, other changes have usually queued. They cannot start first, and P1 forbids overtaking them.

| option | objection |
|---|---|
| Start them all in one entry, each with its generation | A node can apply one of them alone, and pass a flow that only this one allows |
| Start them in one generation whenever the last one allows the removed flows | Only two rule sets are in force, but the older one is not the last change's old one. A flow that a queued change removed would pass for a moment after a later change has started, which the history checker rightly reports |
| The same, if the last two changes together also allow the current rules | Chosen. It holds under both readings of "old", so the checker is unchanged. A `policy rollback` meets it unless a queued change retags, or removes what the held one added |

A file that restores the held rule and keeps another team's queued removal therefore still waits. Policy parts are the remedy for that.

### What a skipped change reports

The first version gave a skipped change the states of the rollback and nothing else. A black-box test queued the removal of a port, rolled back past
it, and saw `change wait` succeed while a connection on that port had never been interrupted. The oracle missed it, because it let any two changes
share a generation. It now allows that only for a change that was queued, could not overlap, retags nothing, and names the last one as its successor.

| option | objection |
|---|---|
| A new value of `state` | Clients of 0.4.0 cannot parse it |
| End it as `aborted` | The later rules often keep its edits, and P2 takes the old rules of the last change from the change before it |
| Fail every wait for it | The owner of an edit that is now in force would submit it again |
| `superseded_by`, and `is_undone` from a comparison of rules | Chosen. A wait fails if it is undone, and warns otherwise |

The comparison is of rules and not of flows, so a later, wider rule that opens the same port gives only the warning. A client that reads `state` alone
still sees `complete`.

### When a skip is evaluated

The first version evaluated the whole condition once for each state of the queue. Only its part on rules depends on the queue alone: pairs return
meanwhile, and a partial rollback then stayed queued for a day. The review now stores the flows that the rollback still denies, and each entry
checks those. It also keeps up to 8 such results while the queue grows, because computing one for each prefix would take a pass over the rules for
each queued change. The shortest prefix that is ready starts, which supersedes the fewest changes.

### A skipped change is aborted

Both choices above were replaced. A client that reads only `state`, as the command line of 0.4.0 does, still took a skipped removal for a success. A
skipped change now ends as `aborted`, with `skipped_by`. The first objection was weak: an ordinary abort also leaves its edits in later queued files.
The command line goes on to wait for the later change if that keeps them. The word is "skipped", because `policy history` has used "superseded"
for any earlier version since 0.4.0.

That also removed the condition on the last two changes. It compared rules, so a grant that came back as an address instead of a name kept a rollback
queued. An aborted change is nobody's old rule set: the old rules are those in force, and the checker needed no change.

The limit of 8 stored results is gone too. The review has a cursor, and each log entry evaluates at most one more change that adds a lost service. An
abort resets it. Equal results are stored once.

## Rules that a pair never received

An acknowledgement is only a lower bound. A node that is offline in the state may have been admitted by a replica whose report was lost, and
have every generation.

| option | objection |
|---|---|
| Assume that a node has nothing from after its `offline_since` | Wrong, for that reason |
| Send no generation to any node until its `Online` is committed | Every reconnection waits for a commit, and none works without a majority |
| Remember the generation that added each rule | A rule is not a flow. After `tcp:1-100` is replaced by `tcp:1-50`, the second is new and its flows are not |
| Remember the services that each change added to each pair, and trust one offline end | That end may be the one that never lost the service, while the other acknowledged a removal and then received it back |
| Set an admission barrier for both ends, and store once what the pair can pass | Chosen. It needs no history of rules, and retags and renumbers need no special case |

A barrier closes the sessions of both nodes before the generation is published. An admission then commits `Report::Return` first. Only the ends of a
peering that is offline on both sides get one, so a truck whose hubs are up never does.

## Cut-off and revoked nodes

A model tester found that barriers cover only active nodes (`list_unexamined_nodes` and `forget_inactive_nodes`). If one of two offline peers is cut off and keeps its lease,
the removal of a rule that neither received holds the queue. That errs on the safe side. A fix changes the decisions of `apply`, and was not tried.
`a_rule_that_a_cut_off_pair_never_received_holds_nothing` is expected to fail.

The same tester found that the warning of a hold is missing if one end is revoked, because `list_offline_pairs` lists only members. No fix was tried.
`a_removal_between_a_revoked_and_an_offline_node_is_warned_of` is expected to fail.

## Cleanly stopped nodes

A node that had released its lease held no rule change, but its removal waited for every offline peer, and each later apply warned of the pair.
`node remove` and a replacement now trust the release if the node was not revoked or confirmed down, and has no earlier or suspected instance.
The peers get the same generation as before; only the claim differs. `node revoke` still assumes a hostile node.

## Suspected disks

With `offline_start_tags`, an old disk can start for a whole lease, so `complete` cannot be claimed earlier. A new value of `state` would break
clients that order the states, so `provisional` is a flag that the command line and the page show as a state, like `staged`.

A later change named such a node without `~earlier`, because it compared the node's acknowledgement with its own generation, which the node had no
reason to acknowledge. Each flow now carries the generation that removed it.

## The unattended day

`scenarios/faults/long/day-unattended.toml`, one run each, at a load average of 40 to 90 on 32 cores. Both passed the history checker.

| | changes of 200 that took over 3 s to be `complete` | the longest |
|---|---|---|
| 0.4.0 | 133 | 204 s |
| now | 13 | 15 s |

The scenario favors this design: it toggles the same rules, so a later change soon restores what a held one removed, and the dead servers may never
have had the rule. A removal that stays, of a rule that an isolated pair has, still holds the queue for a lease. The gains of the single cases were
not measured apart, and nothing here was timed at 40,000 nodes.

## Checks

The oracle's P2 check is unchanged. The model check has six more quick configurations, and two of about a million states. It fails without the condition on a whole queue, without the
barrier, and if any removed node counts as stopped.

## An identical request

A request that leaves the saved text and tags as they are saves nothing. The first version compared it with what the queue leaves. A black-box test
then queued a retag, rolled back to a version with the same tags, and aborted the retag: the rollback had saved nothing, and its tags were lost. While
changes are queued, only a repeat of the same operator's newest text counts as identical.

The first version also answered without a log entry, so the idempotency key had no outcome. An attempt that waited at a paused controller was prepared
again after the client's next change, was then a difference, and reopened a closed port. `Action::RepeatChange` now commits the outcome, with no change,
generation or audit entry. It is always proposed, because a controller cannot know that it has the only attempt. State version 5 has no such entry,
and saves an identical request as 0.4.0 does.
