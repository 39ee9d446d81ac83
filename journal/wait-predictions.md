# When a wait ends, and what `enforced` claims

## A wait of 24 h that ended in seconds

A node that stopped in the middle of a rotation with a deadline of 20 s was shown as awaited for a day. The display had a function of its own,
which got one response for each node. There were four ways in which it differed from the deadline.

| cause | now |
|---|---|
| The node owed an acknowledgement that no deadline covers, and a confirmation that one does. The display kept the first | The earliest time of all its responses counts |
| It owed only an acknowledgement of the accept step, and would owe a confirmation next | A confirmation that is still to come counts |
| The deadline of another change cut it off | Every open change counts |
| A removal showed the cut-off as its end for a connected node, and hid it for an offline one. It ends with the lease in both cases | The two times are separate |

The sweep and the display now both call `Mesh::get_cut_off_time` and `predict_grace_end`; the sweep had its own copy of the second. Running a copy
of the state forward was no option, because the replicated clock gains at most a second with each entry. The tests compare every prediction of
20 s with the time at which the cut-off happens.

A prediction can still be too early: an approval can hold a mass cut-off, and a peer owes no confirmation if the key's owner is cut off first.

## Remedies and dry runs of the queue

A black-box test followed the commands that a queued change lists. `policy rollback` was offered for every held removal. Behind a queued
retag, behind a change that removes what the held one added, after a restore, and at state version 5, it undid all queued changes and
released nothing.

| option | objection |
|---|---|
| Exclude those four cases | A second copy of the gate, which misses a removal of over 256 port ranges and a rollback that is refused |
| Apply the rollback to a copy of the state, and list it if it starts and leaves no flow that holds the queue | Chosen. Each `change show` of such a change costs a policy compilation and a start, which was not timed on a large fleet. Polls with `limit=0` get no remedies |

The same test found three more texts that did not follow the gate:

- A dry run reported a queue only if an earlier change held it, and a change showed only its first hold. Both now list every wait of a
  restore (`restore_holds`), and the remedies have a command for each.
- The warning that a change holds the queue counted rules that were only queued. It now applies the barriers that their start would set.
  It still warns of a pair that also blocks the change itself, because `change start` makes that warning true.
- The client counted an unchanged outcome as a saved write.

## `enforced` and earlier rules

A policy was `enforced` while a live node [still loaded an earlier change](bugs/enforced-before-an-earlier-change.md).

| option | objection |
|---|---|
| Wait for every reachable node that lacks any rule change, through the usual cohort | About 40 gateways return each second in the large fleet, so one is always loading. Every change for one site would take `step_timeout` or longer. This is an estimate; it was not built |
| Wait for those that are reachable when the change starts | Chosen. The set only shrinks, and usually within one round trip |

The oracle used to accept any verdict on a flow that the change itself did not alter. It now does so only for a node that was away after the start.
