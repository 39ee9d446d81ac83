# Two state versions in `apply`, and a frozen copy for the rest

## Problem

`ceview-rollout` had about 120 version checks in 50 files, and 77 of them were `precedes_version_5()`, which names no behavior.
Every change to the state machine had to preserve four variants of it. The checks could not simply be deleted: a data directory
holds a snapshot and up to 20,000 later entries, and those have a result only under the code that wrote them. Even a directory of
0.4.0 can hold version 4 entries, because its upgrade took no snapshot (the sample `0.4.0-upgraded`).

## Where the old behavior goes

| option | result |
|---|---|
| Apply old entries with the new behavior | Not built again. For version 2 it silently changed 5 of 88 logs (`state-versions.md`) |
| Require a stop at 0.4.0, or link 0.4.0 from the git history | Rejected. The new binary alone has to open the data, and a source archive has no history |
| Embed 0.4.0 as a WebAssembly module | Rejected unbuilt. It is fewer lines, but an unreviewable binary and an interpreter |
| A copy of only versions 2 to 4 | Rejected. The next release would have to freeze version 5 as a second copy |
| A copy of the state machine of 0.4.0, with its own types | Chosen: `ceview-migration` |

The copy started at about 21,800 lines: the state machine, the model, and two files of the policy crate. With `LegacyMesh` as its
only public type, the compiler's dead-code analysis removed admission, sessions, queries and invariants, which left 16,700.
Removing notices and the gate mutation left 15,600. We had expected to lose half. Almost everything else is reached from `apply`.
So the repository grew, and the gain is elsewhere: nobody has to read or preserve this code in order to change the current one.
A search for duplicates reports the crate, on purpose.

The interface exchanges bytes. The one exception to the isolation is a renumber in a log of 0.1.0, which compiled policies inside
`apply`. It calls the current policy compiler, which has to read every stored policy anyway, and converts the rules by their encoding.

## How a cluster migrates

| option | result |
|---|---|
| As for 0.1.0: before Raft starts, the newest log is replayed, and the others fetch its snapshot | Rejected. The upgrade would not be a log entry. An old image of a first controller would migrate alone, and then have another state than its cluster at the same log ID. A recovery epoch would hide that only by making every node resync |
| Raft runs with the frozen state machine, and the leader proposes the upgrade to version 5 | Chosen |

The state machine holds a `LegacyMesh` until that entry, and then converts it. Elections, recovery, snapshots and the checks for
old disks need no special case, and no node resyncs. The node and API servers and the leader's announcements wait for the
conversion, since the shared state is empty before it. The leader need not ask the members first, because it refuses the hello of
0.3.0. Version 2 keeps its own path, whose result depends on where the snapshot ends.

Any entry that changes the version now makes a snapshot due.

## The operator finalizes

The leader used to raise the version a second after the last controller answered, so the option of a downgrade ended just when a
new release could first show its faults. `finalize-upgrade` now does it. It is also the moment at which an operator can be shown
what the new version would take away. A restore still upgrades, because its own fixes need version 6; it prints the same list.

## Evidence

A temporary recorder in the code of 0.4.0 wrote the logs of the state machine's tests, the simulation's scenarios and 200 seeds, and
of real controllers under black-box tests. `replay-v5.zlib` has 562 of them, and both state machines replay it. All 1,710 that were
under a size limit were replayed once, after the features of version 6 had been added.

About 30 tests of the upgrades to versions 4 and 5 built their states with the current code, which no longer has those versions.
0.4.0 recorded them as `replay-upgrades.zlib`. The frozen machine applies each log up to its upgrade and the current one applies the
rest, with the digests of 0.4.0. A second test upgrades each log of 0.2.0 and 0.3.0 at four points, against a digest from 0.4.0.

Recorded logs cannot have what later tests do. So a temporary patch started every mesh at version 5, and gave each entry to both state
machines, in the current tests, scenarios and seeds and in part of the model check. After each of 1.9 million entries the states and the
kinds of the replies were equal. Meshes of over 130 nodes were left out, and compared only by reading the changes. The simulation
itself always runs at version 6, so only the upgrade tests run current agents at version 5.

## What went wrong

- The first table of the fields that 0.4.0 knows lacked five, and the replay failed at its first entry.
- The first recorder lost its log whenever `apply` replaced the whole mesh by an edited clone, which left logs without a start.
- A merge put two new capabilities into the list of those that every agent must have, so that controllers refused 0.4.0. The tests
  with the real binary found it. `Capabilities::REQUIRED` is now a number, which no merge extends.

## Checks that changed

The tests and known issues that needed a running program of 0.3.0 are deleted with the fallbacks for it. The promise check no longer
spares the agent of the previous release from clones, disk faults and prompt refusals. That changed the faults of seed 1, which then
found a `--tun` node with a full disk refusing flows in a new range. That refusal is by design, so the check now accepts it: only
`EACCES`, from such a node, for an address that was assigned during the fault.
