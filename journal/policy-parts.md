# Policy parts

## Problem

Teams shared one file, one permission and one queue. [Exact blockers](queue-blockers.md) shorten the queue, but a removal that an isolated site holds
still delayed every other team.

Rules only add access, so the policy can be a union of named parts. A flow that passes is then allowed by some part, and P2 holds for the union if
each part has only its old and its new version in force. That is the argument for one queue for each part.

## Started changes

| option | objection |
|---|---|
| One list of started changes and one set of silent pairs for each part | The first design. Barriers, the identities from before a retag and the order of `enforced` belong to the whole mesh, and would have to move out. Not built |
| One list and one set for the mesh, in which each change and each removal names its parts | Chosen. The search, the barriers and the lazy rule sets work on the union as they did on `main` |

A queue reads only the removals of its part. A flow that another part still allows is not removed, and that part's own search finds the pair later.
The union keeps a count only for the rules that several parts have, and does not exist while `main` is alone. A log entry visits only the parts
whose queue is not empty, and a held queue forces the early search only of its own part's changes.

Change IDs and generations no longer have the same order. `enforced` follows generations, and stays global: if two parts add the same rule, the second
change has no audience, and would otherwise be enforced before any node had the rule.

## One store for each part

About forty functions read "the policy": history, rollback, unseen changes, merges, dry runs. Passing a store to each would have touched all of them.
`Mesh::select_part` instead returns a copy of the state in which the part's store is swapped with that of `main`, and `apply` swaps it in the same way.
Merged edits were written at the same time without knowing of parts, and needed only the name of the part in a forwarded request.

The risk is code that reads `policies.current().rules` where it needs the union. The adoption of an old mesh did, and a search of the source found it.
Such code has to call `get_rules_in_force`.

A renumber adds a version to each part's history, but only that of `main` holds the plan. Otherwise a snapshot would have it once for each part.

## A file applied to the wrong part

An admin who forgot `--part` replaced `main` with a team's file.

| option | objection |
|---|---|
| Record each file's part beside the configuration | Built first. It missed a copy, a pipe, a git checkout and a second configuration file |
| Refuse a text that resembles another part more than its target | A guess, and it misses an empty part. Not built |
| Let the controller insert the name | The file in git still lacks it, and no longer equals the saved text. Not built |
| A file of a part other than `main` must have `"part"` | Chosen. Every text that a part has ever had, the initial one too, is refused elsewhere |

## Retags

| option | objection |
|---|---|
| An entry in the queue of each part that the retag touches | A retag that one held part delays would delay all those parts. Not built |
| It stays in the queue of `main`, and its gate also reads the parts that it touches when it would start | Chosen. Other parts overtake it, so a change to a part is tested with the tags from before and after each queued retag |

Later changes of `main` still wait behind such a retag. Parts that are held in turn can delay it for longer than any one of them.

A flow that a retag removes holds only the parts that allowed traffic of that pair, which takes one more comparison for each touched part. The first
version passed that comparison one direction of each pair. It classifies only sources, found no part, and held them all.

## Tests of `main`

Parts start in any order, so checking the newest saved versions is not enough. A `deny` holds for a union exactly if it holds for each rule, so a part
runs it only on the rules that it adds, and depends on no other part. An `accept` runs on the rules that no queued change removes. Two parts could each
remove a flow because the other has it, so a request that removes the service of an `accept` is conditional on all other parts. The controller prepares
it again if one changed, and the operator sees no conflict.

The first version tested an edit only with the oldest and the newest text and tags of `main`. A start or an abort then put an untested one in force.
An edit is now tested at each prefix of the queue of `main`. Those are all the reachable states, because an abort that would pair a text with other
tags is refused. Testing at each start instead would hold `main` for a team's rule. The cost is one incremental parse and up to one test run for each
queued change of `main`, and was not measured.

## Subnets in a part

No node gets an automatic address in a subnet that a rule names, so two `src` subnets of one team could stop every enrollment.

| option | objection |
|---|---|
| Assign an address in a part's subnet when no other is free | The new node silently gains that part's access |
| Allow only subnets that an admin has named | A team could not select a site by its subnet without a ticket |
| The parts together may withhold half of the free addresses | Chosen. The entry repeats the check, because edits of two parts do not conflict. Enrollments can still use up the other half, and the error then names the parts |

## Checks

The oracle and the history checker keep one range of versions for each part, and accept a flow that some part's range allows. The model check and the
simulation report P2 without `Gate::PartQueue` and without `Gate::RetaggedParts`. The checker is tested on written histories: a flow that only another
part's open change would excuse, and a change that waits for another part.

scenarios/faults/long/day-parts.toml expects that every rule change outside two parts completes within 3 s, of which 2 s are the drain. The servers of site 3
are dead, and site 7 is isolated for 20 s. In one run of a development build with 200 nodes, 21 of 622 changes were late or still open, all in those two parts.

## Cost

The case "200 sites" of the `policy_limits` benchmark toggles one of 5,000 grants at 40,000 nodes. These are the medians of three concurrent runs of a
development build, at a load average of 16 to 21. A release build was not measured.

| | one policy | 200 parts |
|---|---|---|
| prepare | 0.37-0.43 ms | 0.46-0.48 ms |
| apply | 1.42-1.48 ms | 1.23-1.45 ms |

With a test of the toggled port in `main`, a part takes 23-27 ms to prepare, because it lists every node and does not use the compiler's cached node
classes. The one policy took 31-37 ms, but that includes a debug assertion which repeats the tests without the cache, so in a release build the part is
probably the slower one.
