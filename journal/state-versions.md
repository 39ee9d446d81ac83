# Changing the state machine after a release

## Problem

Five fixes change what `Mesh::apply` does: which token may claim a reservation, when a change is
`enforced`, when a revocation completes, and the deletion of removed nodes and of invalid tokens.
Two releases apply one log during a rolling upgrade, and a restarted controller applies the tail of
its old log again. If the new code refuses an enrollment that the old code accepted, every later node
ID and history hash differs, and the controller turns away every node with `DifferentHistory`.

## Options

| option | result |
|---|---|
| Change `apply`, and rely on such entries being rare | Rejected. The cost of the rare case is a forked history |
| Check outside `apply`, at admission | Works only for the token rule, and not fully: a lagging replica does not see a row that was just imported, proposes the enrollment, and `apply` accepts it |
| A new command variant for each new behavior | An old controller stops at the first such entry, in the middle of the upgrade |
| A version in the state, raised by a log entry | Chosen |

A version 1 state behaves as in release 0.1.0, and encodes to the same bytes, so an old controller can
still install a new leader's snapshot. The leader asks each member once a second whether it supports
version 2, and proposes `UpgradeToVersion2` when all do. An old controller cannot decode the question
and closes the connection, which counts as no. Version 2 appends its fields to the encoding, so there
is no second set of types. The price: the fixes start only when the last controller is upgraded or
removed, and `controller status` says so.

## Evidence

Release 0.1.0 wrote 1,563 logs with their final states: 1,500 simulation seeds, and the state machine's
tests, including the new ones that fail on it. The new code replays each to the same bytes. Eight of
them are the sample `replay-v1.bin`.

Three real 0.1.0 controllers with 20 nodes were upgraded one at a time, with a rule change, a rotation
and a renumber at each stage, under old and new leaders. No node resynced, and the state became version
2 only after the third.

## What version 2 changes

**A token claims only a row with exactly its tags.** Before, a row needed only to include them, so a
token for `tag:gateway` could become a gateway that also has `tag:admin`. Accepting rows whose tags are
a subset of the token's was considered, for one token that enrolls everything. It would widen tokens
that are already issued, and a mistyped name would enroll a new node with every tag.

**Removed nodes are deleted** once their lease has ended and nothing refers to them. Until then the key
has to stay: a node that is told `Revoked` stops, but one whose key is merely unknown keeps its lease,
since the controllers may be at fault. The first version deleted a node whose lease had already ended
within a second, and in the simulation an enrollment that committed twice brought it back under a second
ID. Each removed node now stays for `offline_deadline`. After that, a node that never got a view and
still has a valid token can enroll its key again, as it could a fresh one. In 2 of 100,000 seeds a
restore then went back to the first ID; the node refuses that, and needs a replacement token. IDs are not reused. An offline peer can receive the removal and
the new owner of an ID in one update, and would keep the old owner's flows. What remains for each ID
is an empty slot in a few tables that are indexed by it, and nothing in a snapshot. The quarantine of freed addresses grew
in the same way in a /10, and now keeps between 65,536 and 131,072 of them.

**Invalid tokens are deleted** by two passes a week apart on the replicated clock. Deleting at expiry
was rejected, because expiry reads the wall clock: one leader with a wrong date would delete every
admin token that has an expiry.

**Revoking the awaited peer no longer completes a revocation.** A stolen scanner and a server were both
offline. The scanner's revocation waited for the server. Revoking or removing the server completed both
changes, and nothing had changed on either machine. The first revocation now waits for the server's
lease, or for `confirm-down`. The second does not wait for the scanner, which was no member by then.
Keeping the peering itself would have been less code, but it would also hold the rule changes (R9).

`gates.md` has the change to `enforced`.

## The recovery epoch has no signature

R21 first asked for a signed epoch. The only key that nodes trust is the authority's, and every
controller and every backup holds it, because each controller issues its own certificate. An epoch
reaches a node only in a snapshot, on a TLS connection that the same key authenticates; peers never
relay it. Whoever can open that connection can therefore sign, and whoever cannot has no way to deliver
a signature. A separate offline key would stop a thief of a backup from starting an epoch, but not from
serving the current epoch with any updates, which gains the same. It would also be one more thing to
find on the day of a restore.

Checking that a node never follows an earlier epoch found one exception. Admission looked at the
node's membership before its epoch, so old controllers that were still running could tell a node
`Revoked` for a revocation that the restore had undone, and the node then stopped for good. The epoch
is now checked first (`controllers_of_an_earlier_epoch_pass_no_verdict_on_a_node`).

## Splitting the state without changing version 2

Version 3 keeps a node's record, peerings, backlog and keys in four parts, where version 2 had one struct. `mesh/upgrade.rs` has
the old layout and converts in both directions. Parts whose layout did not change are not copied there, since the encoding omits
their added fields. Release 0.1.0 wrote 1,553 logs with their final states, from the simulation and from random reports. The new code
replays each to the same bytes, with `check_invariants` after every entry; a few of them are the sample `replay-v2.bin`. The only
drift that the invariants found was the known one: the reachable set kept a node whose lease had expired.

One difference is known. Each enrollment in 0.1.0 removed the all-zero WireGuard key from the index of used keys, so several nodes
could enroll with that key. The new code refuses the second. No agent generates it.

## Version 4: pinning 0.2.0

456 tests had passed with `Ping` and `Detached` swapped, with the fields of `Chunk` or of `EarlierInstance` swapped, and with
another history hash. Each of the four now fails a test.

**The replay.** A temporary hook around `Mesh::apply` in the code of 0.2.0 recorded 1,724 logs: the state machine's tests, the
simulation's scenarios, 400 seeds and 1,000 runs of random reports. `replay-v3.zlib` has 279 of them, with 128,891 entries: the
tests and scenarios except for seven long ones, and the seeds that added most pairs of an event and a set of open changes. Each entry
has its reply. One that made a generation or an event, and every 16th, also has the head and a digest of the state.

Comparing bytes fails as soon as the state gains a field. The encoder therefore has a mode that omits every added field which
0.2.0 lacks, from a table of those that it has. The same mode keeps new requests and reports out of the log at version 3. A check
at each new field was the alternative, and one forgotten check would stop the old controllers in the middle of an upgrade.

**The messages.** Samples written by hand had missed every variant that 0.2.0 added. A deserializer without input now builds
values of any type from a seed, and reports the fields and variants that it visited. The code of 0.2.0 wrote 179 samples that way,
with the value as text, because a round trip alone cannot see two fields of one type being swapped.

## Version 5: pinning 0.3.0

A temporary hook around `Mesh::apply` in the code of 0.3.0 recorded 3,394 logs at version 4: the state machine's tests, the
simulation's scenarios and seeds, and 116 logs of real controllers under the black-box tests of known bugs. `replay-v4.zlib` has 469 of
them, in the format of version 3. The encoder's table of added fields now has a column for each release.

Work that had been written as part of 0.3.0, but after its release, changed `apply` at version 4 in three ways. Reading found the check
of late enrollments and a request's token hash. The longer response timeout behind a proxy was read too, but not gated, and the first
run of the replay failed on it.

A temporary program later linked the state machines of 0.3.0 and 414c202, and gave both 2,383 random logs with 2,762,074 entries. They had up to 30
names, users, address literals, kernel interfaces, proxies, copies and restores. Every reply and the whole state after every entry were equal.
Limits that only large meshes reach were compared by reading.

## Version 2 without its behavior

A directory of 0.1.0 has a snapshot and up to 20,000 later entries, whose exact result needs the 14 predicates that were to go.

| option | of the 88 logs in `replay-v2.bin` |
|---|---|
| Apply them with the new behavior, rewrite the generations in reports, and start a recovery epoch | 83 kept everything. Five silently lost a policy, an abort or a key |
| The same without rewriting, and fail at a conflict or an unknown key | 52 keep everything, and 36 fail with a message that names 0.2.0. Chosen at first |
| Keep the decisions of version 2, without its layout of updates and its encoder | All 88 reach the same generation, keys, peerings, leases, tokens and changes. Chosen |

We had guessed that rewriting would hide the drift. In one log the new history refused an abort, and then every policy that was
compiled for the old addresses. The log has no results, so a refusal that 0.1.0 shared cannot be told from a new one. Those logs
have many on purpose; the API refuses most conflicts before they reach a log. Three checks are skipped while migrating, since they
would change an address or keep a revoked token.

A refusal of 36 logs is not "opens whole", so the decisions came back. We went through every version check of 0.2.0, and kept those
that change a generation, a cut-off or a result. They are about 20 lines outside `version_2.rs`, behind one predicate. The checks
that change only the layout of an update stay deleted, which changes the history hash, so the recovery epoch stays too.

The 88 logs passed at once, and that proved too little. A temporary hook in 0.1.0 recorded 4,897 more, from 1,500 seeds and the
random reports, with many starting at a snapshot in mid-run. 62 differed silently. The migration had replaced a refused second
rotation by a request without effect, which stored its idempotency key, and so ignored the retry that 0.1.0 accepted. With a tick
in its place, none differs; `replay-v2-retry.bin` is one of the 62. These meshes are small, so the size limits that the migration
lifts were only compared by reading. Entries that 0.2.0 added after its upgrade entry keep the strict rule, because they name
revisions of a policy history that 0.2.0 rebuilt at that entry.

**Several controllers.** Their snapshots end at different indexes, so each would compute another hash.

| option | result |
|---|---|
| Each migrates, and a log entry starts the epoch | Rejected. The replicas' states would differ in their pending updates and policy history |
| All but one start with an empty state, and Raft sends the snapshot | Rejected. They would discard entries before a copy is durable |
| Before Raft starts, the newest log migrates and the others fetch its snapshot | Chosen |

It waits for every member, as a restart of the whole cluster waits for every voter (R20). With only a majority, two controllers
could each migrate another log under one epoch.

## Version 6

`apply` now knows only versions 5 and 6, and `frozen-state-machine.md` says where the others went.

## Version 7: pinning 0.5.0

Sites, stages and the work for 500,000 agents were written as part of 0.5.0, but after its release. They had changed `apply` at version 6 in about 20 places, and three
structs had gained fields without the `added` mark, so the snapshots of 0.5.0 and its gateways' assignments no longer decoded.

| option | result |
|---|---|
| Freeze a second copy of the state machine | Rejected unbuilt: 25,000 lines, and controllers of two releases could not share a log |
| A `Behavior` for each difference, with versions 5, 6 and 7 in one `apply` | Chosen. It took ten new variants and about 100 lines of earlier behavior |

A temporary hook in the code of 0.5.0 recorded 2,279 logs with 671,417 entries: the state machine's tests, the simulation's scenarios, 240 seeds, and 272 logs of real
controllers under black-box tests. After the differences that reading had found were gated, two logs still differed. In both, an optimization that narrows the rules before
it classifies nodes had changed the stored order of pairs. All of them now replay to the same bytes, and `replay-v6.zlib` has 445. For the size limits, the log of a real
controller with 14,000 nodes in a rotation and a renumber was replayed once, with the same state at every 50th of its 6,094 entries.

The real binary found one more fault: a controller of 0.5.0 answers that version 6 is the latest, so `finalize-upgrade` said that there was nothing to finalize.
