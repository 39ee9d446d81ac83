# Storing and applying policies

## Problem

| fault in 0.1.0 | cause |
|---|---|
| One grant from 6,000 names took 3.4 GB and 14.5 s, and left an 817 MB snapshot | Each name is a class, and each class got its own copy of the rules |
| A renumber over 200 queued 20,000-grant policies held `apply` for 23 s | It parsed each one twice inside `apply` |
| Rollback reached back 200 versions, and each change sent 0.3 MB | Requests, entries and the history held whole texts |
| A rollback opened flows that neither version allowed | It kept later tags, and guessed what an address had meant from today's owners |
| 128 parallel retags wrote 6,442 entries | Each was conditional on the newest change of the whole mesh |

## Rule edits

| option | result |
|---|---|
| Store equal deltas once | Fixes a group to `*`, and fails as soon as each user also has one rule of its own. Not built |
| A selector that holds a whole group | Agents of 0.1.0 cannot read it, and each node would still receive every name. Not built |
| One shared edit for each selector; a node's delta lists those that match it | Chosen. Old agents already apply several edits in one generation |

Memory is then the rules plus the nodes. A node at both ends of a rule receives it twice, except with `*`. A retag removes
the rules of each lost selector, and adds back those that a kept one shares with it. Sharing in memory was not enough,
because serde writes an `Arc` once for each owner. Snapshots intern the edits by content, so equal states keep equal bytes.

## History

The store keeps the newest text, and a reverse patch for each earlier one. Undoing 18,000 patches in turn would copy a
0.3 MB text as often, 5 GB in all. Keyframes would cost a whole text each. Composing the patches by halves touches only
splices: the rollback to the first of 18,000 versions takes 36 ms, compile included.

The proposer computes patches with a diff library, and `apply` only splices, so no library's version decides replicated
state. A renumber's translation lists each literal's result, and `apply` checks those against its own address plan,
which an enrollment in between can change. A queue with over 64 MiB of policies to translate refuses the renumber: doing
the work outside `apply` would still take longer than the gap between two rule changes.

Each version records the identities that it replaced and, for a renumber, the plan. A rollback follows literals forward
through the plans. A diff takes the nodes' addresses backward instead, because that cannot fail when a CIDR has no counterpart.

## Measurements

`cargo bench -p ceview-rollout --bench policy_limits`, 40,000 nodes, on a machine with a load average of 30 to 90.

| 18,000 one-line changes to 2,000 grants | |
|---|---|
| compile, prepare and apply, each | 1.7-2.6 ms |
| log entry, with a message | at most 191 bytes |
| added state; added memory | 5-6 MB; 21-24 MB |

The benchmark was expected to confirm the shared edits. It found three more costs, all in entries that follow a change.

| change | longest `apply` that it affected |
|---|---|
| Look up the rules between two classes by selector index, not by string | 40,000 users to one site: 619 to 266 ms |
| Limit a pass to 50,000 dropped and added peerings; drops had no limit | its rollback: 1,057-1,168 ms to under 500 |
| Count a long list of names as one large group when peering ahead of use | 40,000 names to one site, then retagged: 1,975 to 168 ms |
| Look up a shared edit once for each pair of selectors | renumber of 240,000 address rules: 821-1,008 ms before and 986 after, so no measurable gain |

That renumber is the slowest step that remains, and the next slowest takes 834 ms. The process peaks at 755 MB.

128 retags from 64 parallel commands now advance the log by 226 entries, acknowledgements and ticks included. A retag is
conditional only on its own node, unless one of the policy's tests concerns that node.

## Unread changes

A read cannot write to the log, so the CLI keeps the ID of its last `policy get` in a file. A pipeline has no such file;
the history knows each operator's last apply, which covers it. The first version also counted an operator's rollback as
seen, so that a stale file could then erase what the rollback had restored.

## Not done

Nodes with dozens of tags that all appear in rules make each lookup between two classes quadratic in that number.
Compiling is not incremental: its 2 ms are nearly all of a change's cost before Raft.

## Literals that change their owner

A rollback checked only names and single addresses for a new owner. A CIDR is protected from automatic addresses only while a
rule names it, so restoring one could select a node that had enrolled meanwhile. Counting every node that joined after the version
was saved would refuse the commonest rollback, to the previous version, after any import into a site's CIDR. The bound is therefore
the next change of the text: until then, only an operator can have put a node there.

A file from before a renumber names addresses that can have moved to other nodes. Treating the renumber as an unread change would
have missed the operator who ran it, and refused files whose literals are translated anyway. An apply is instead refused when it
removes a rewritten literal, or the rule that holds it, and adds the one that was rewritten. That needs no record of who read what.
