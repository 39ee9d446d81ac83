# Restarting a controller whose disk may be old (R20)

## Problem

Raft assumes that a voter never forgets a vote or an acknowledged entry. A restored virtual machine
forgets both, and cannot tell. One such voter can help a candidate win that lacks a saved change.

The rule as first written: a restarted controller counts toward no quorum until it holds an entry that
was committed without it after its restart, or until it has probed every other voter. It then adopts
the highest vote, and supports no candidate behind the highest log. That rule had only been reviewed.

## The model

`crates/ceview-controller/tests/recovery_model` searches an abstract Raft exhaustively, and calls the
production `raft::recovery` for each decision. It checks that no committed entry is lost and that no
ballot is won twice. An old disk is any earlier vote with any shorter log. It does not model membership
changes, snapshots, or a message that arrives after its sender has crashed.

## Counterexample: one round of probes is not enough

With five voters and two old disks the first rule loses a committed entry. The search reached this
after 22,788,811 states:

1. Leader A replicates entry e to B, and counts B's acknowledgement.
2. B restarts on an old disk. It probes C, which does not have e yet.
3. A replicates e to C. With A, B and C, it commits e.
4. A restarts on an old disk.
5. B probes A, D and E. None has e, so B recovers without a constraint, and D and E elect it.

C held e throughout. The flaw is that the probes are not simultaneous. Every bound with a single old
disk had passed, so only the slowest configuration found it.

**Fix: probe everyone twice**, the second time only after everyone has answered once, and keep the
maximum of all answers. If the leader or candidate that used a forgotten promise still remembers it,
the first round sees it. If it does not, it restarted before the first round ended, so its commit or
election was already complete, and the second round finds a member of that majority with a good disk.
The cost is a round trip plus at most one 50 ms probe interval.

The first implementation also kept only each voter's latest answer, which reopens the same hole. A unit
test now covers that.

| voters | elections | extra entries | restarts | old disks | states | result |
|---|---|---|---|---|---|---|
| 3 | 2 | 0 | 3 | 1 | 291,158 | safe |
| 3 | 2 | 1 | 2 | 1 | 708,456 | safe |
| 3 | 3 | 1 | 2 | 1 | 19,980,014 | safe (ignored test) |
| 5 | 2 | 0 | 1 | 1 | 130,536 | safe |
| 5 | 2 | 1 | 1 | 1 | 2,213,987 | safe (ignored test) |
| 5 | 2 | 0 | 2 | 2 | 6,858,615 | safe (ignored test) |

| weakened rule | voters | states until the violation | violation |
|---|---|---|---|
| no recovery | 3 | 3,057 | ballot won twice |
| no vote adoption | 3 | 66,787 | ballot won twice |
| no minimum log | 3 | 72,899 | entry lost |
| may campaign below the minimum log | 3 | 85,901 | entry lost |
| a leader reports only its durable log | 3 | 135,791 | entry lost |
| the fence need not commit | 3 | 320,038 | entry lost |
| the fence predates the restart | 3 | 712,641 | entry lost |
| answers from a majority suffice | 5 | 61,847 | entry lost |
| one round of probes | 5 | 2,340,453 | entry lost (ignored test) |
| the full rule, old disks on a majority | 3 | 15,130 | ballot won twice |

The last row is the assumption: fewer than half of the voters have old disks. Taking an answer at once
when it cannot raise the maximum cut the search for the one-round counterexample from 22.8 to 2.3
million states.

## Three more gaps, found by reasoning

- **The highest log can vanish.** It may end in an entry that only a leader held, in memory. If that
  leader then crashes, no candidate is ever good enough. So a constrained controller repeats its probes
  and lowers the bound. The model includes that step.
- **A disk from when the controller was the only voter names nobody to probe.** It would lead alone. No
  rule can be safe here without giving up single-voter clusters. It listens for 300 ms, in which a real
  leader connects several times, and probes whoever calls. A process test covers the reachable case; a
  partitioned one remains a documented limit. That process test failed on an overloaded machine, so the
  300 ms are two election timeouts now (`code-review.md`).
- **Holding the entry.** The first rule needs a controller to receive entries while its acknowledgements
  do not count, which openraft has no mode for. The controller instead asks the leader to commit a fence
  while it refuses all Raft messages, and uses the fence's log ID as its minimum log. Both paths then end
  in the same two constraints, and Raft starts only once they are known.

## Measured

Five controllers on loopback, all killed with SIGKILL and started together, until the first saved change:
396, 383, 300, 319 and 281 ms (release build, 32 shared cores, load average 70 to 89). The former leader
campaigns at once, without waiting for an election timeout.
