# The model check and the simulation, and what they found

## Problem

The design had been checked on an abstract model without leases, deadlines, abort or changing peerings. A second
abstract model would have checked a second set of assumptions, so both layers drive the production code. Raft is
replaced by its contract: one log, into which a proposal commits late, twice or never.

## Choices

**Views, not only probes.** A probe shows one flow at one moment. The invariants read the views and ask what
both ends would pass, and whether each could start a handshake. The same code serves both layers, and lets the
model check do without a data plane.

**Budgets instead of a depth bound.** Lag needs no step: a node that takes none is a straggler. Only time and
faults are counted, so every search ends by itself. Time is the expensive budget, because timestamps are part of
the state: `addresses-move` had 10,441 states with one tick and has 53,549 with two. Bug 3 below needs
two.

**Fixed steps instead of an event queue.** The simulation polls everything every 25 ms of virtual time. A
seed took 17 to 48 ms of one thread, depending on the load, real handshakes included, so an event queue was not worth its code.

**One gate looked redundant.** Without `LeaseGeneration` the search found nothing, because a session sends
a grant after the generations that it requires. The node's own check is a second line of defence. The model now
lets a grant overtake updates and a lease request commit late, and then needs the gate after 7 steps.

## Bugs in the product

Each has a regression test. Those of 1 and 4 to 7 were run without their fix, and failed; the configurations
for 2 and 3 are the counterexamples' own budgets.

| | found by | bug | fix |
|---|---|---|---|
| 1 | model check, 6 steps | A change counted as `enforced` when its own audience had acked. Applying the same file twice gave the second change no audience, so a retry in CI succeeded at once with nothing enforced. | A change without an audience follows its predecessor (e2401b5). |
| 2 | model check, 17 steps | A has not applied the drop of its peering with B, so it misses B's switch. The retire gate waited for that drop, but B asked for the peering again, which erased the drop. The old range was retired while A used it. | The generation that restores a peering joins the waves (c36ee17). |
| 3 | model check, 17 steps | The same gate waited only if the *peer* moves. In a partial renumber, A moves and still sends from its old address, because it has not seen B accept. | It waits if either end moves (bf9eab2). |
| 4 | simulation, 7 seeds below 80 | "A report is safe to apply late" was false for status and endpoints, which overwrite. A retried batch, or one from a healed replica, left a forwarding node listed as offline for good. | Batches are numbered, and a session that loses the node's presence ends, so that the node repeats its reports (bf9eab2). |
| 5 | simulation, 1 in 10,000 | A connection to a peer's retired address was looped back once the local node was given that address. | Existing flows are looked up before the loopback test (b64b02f). |
| 6 | simulation, 1 in 10,000 | A node with an old disk and an earlier clock, such as a restored VM, had every handshake refused as a replay for as long as the step. | A stale initiation makes the responder initiate (b64b02f). |
| 7 | simulation, 3 in 30,000 | A retag did not wait for a live peer that had not applied the drop of their peering, and still filtered by the old tags. | The drop is repeated to put that peer in the audience (8d25360). |

Three of seven involve dropped peerings, which the abstract model did not have.

For 1, making `enforced` strictly ordered was the other option. It was rejected because one stuck node would then
delay the state of every later change, also of those that do not concern it. The invariant is therefore about the
flows that a change itself opens or closes; its first version required the whole rule set, and failed as above.

## Failures that were errors of the tests

| failure | cause | change |
|---|---|---|
| 27 in 10,000: a node accepts a revoked peer; later 1: removed traffic passes | Both nodes were revoked. Nothing that either acks can count (R8). | The invariants bind members only. |
| 2 in 10,000: a node is not live | It was revoked before it had a view. | It counts as told. |
| 1 in 100,000: a node is not live | It had been locked out until the step before. | A lock-out counts as a fault. |
| 2 in 5,000, and 1 in 100,000: a flow loses its peering or its address | An injected idle report came while the flow was still open. | The fault closes the flow first. |
| 4 in 100,000: no convergence | The run did not wait for an injected pause of up to 240 s. | It waits. |
| 2 in 100,000: a view is not the projection | An update of the old epoch was in flight during a restore. | Projections are keyed by epoch. |

## Known limits

These are not fixed, and the simulation avoids them.

- Two revoked nodes that cannot reach a controller keep their tunnel until a lease ends. The earlier
  revocation stays open until then (`state-versions.md`).
- `offline_start` is unsafe with a disk rollback (R19), with a wall clock that steps back across a reboot, and with
  `confirm-down` of a machine that later starts without a controller.

## Runs

The simulation's first set of 100,000 seeds had 7 failures and the second had 1, all errors of the tests that are
listed above. Seeds 0 to 99,999 then passed on 8bb2982, and again on 9f9ddd4, after rule changes had learned to
complete past a silent node.

| on 9f9ddd4 | |
|---|---|
| model check | 38 configurations, 7,176,560 states, 19,022,571 transitions; the largest has 1,663,697 states; the 19 of the tests have 380,469 |
| simulation | 321 s on 12 threads of a loaded machine; 34 virtual days, 39.6 million deliveries, 942,927 faults, 745,375 rule changes, 187,111 renumbers, 245,034 rotations, 52,373 cut-offs, 18,120 restores |
