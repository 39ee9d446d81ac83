# A restart in an isolated site

## The problem

In a trial with default settings, a scanner that restarted while its warehouse had no uplink could not reach the server on its own LAN. R19 keeps a
restarted node dark until a controller has given it a lease. `offline_start_tags` waives that, and is off. The goal was a design that is safe enough to be
the default.

## Why no design is both safe and free

Take a scanner and a server, and two runs.

- **A.** The uplink fails, and the scanner restarts. Docks work only if the two now talk.
- **B.** The server loses its uplink. A rule change removes their flow, and the scanner acknowledges it. One end closes a flow (R8), so the change completes. Then
  the scanner loses its uplink, and restarts from a disk from before that change.

From the restart on, both machines have the same state and get the same packets in A and in B. The server holds a valid lease, and its generation equals the
scanner's. Whatever lets them talk in A lets them talk in B, where it breaks P2. So a safe design cannot change only the nodes: the controllers must stop counting
the scanner's acknowledgement.

A revocation is worse. The revoked peer is hostile and vouches for anything, so only a clock on the restarted node bounds the wait.

## Options

| design | safe against an old disk | cost |
|---|---|---|
| A leased peer vouches for the generation | No, by run B | none |
| The same, and no acknowledgement of such a node counts | Against honest peers | Either end can be the one that restarts, so both must acknowledge. One scanner with an empty battery holds its part's queue for 24 h |
| Only destinations vouch, and only their acknowledgements count | Against honest peers | One dead server in 20,000 sites holds every removal of a same-site rule. A server cannot restart |
| A peer vouches only within T of its last contact with the earlier process, and an acknowledgement counts once its sender has outlived it by T | Against honest peers | Keepalives on every pair, and a delay of T. A scanner that is off for longer than T, as over a night, stays dark |
| The lease is stored, and its old disks are suspected (R33) | `complete` is honest. The queue is not held | A wall clock, a write before each acknowledgement, and `provisional` removals |

The first four were worked out on paper and not built. My first guess was that the first one is safe, because the peer filters too. It is, until the peer is the end
that missed the change.

## What the model check shows

The checker had never combined an offline start with a rolled-back disk. It now does, on the real state machines. The second node keeps its lease and never
restarts, so it is the peer that would vouch.

| configuration | states | result |
|---|---|---|
| `sites-old-disk`: a removal | 165 | holds |
| `sites-old-disk-move`: a move to another site | 122 | holds |
| `sites-old-disk-revoke`: a revocation, until the stored lease ends | 58,842 | holds; in the full set |
| `sites-old-disk` without `Gate::SuspectedDisk` | | fails: the flow passes, and no open change names it. This is run B, and so the verdict on vouching |
| `build_old_disk_queue`: two removals in serial order | | fails P2, with every gate: the second starts while the old disk carries the first one's flow |

For a node on an old disk, the oracle drops the claims of its acknowledgements (P5), and keeps those of `complete` and of the lists of open flows.

A first version gave both nodes an offline start. No script finished, because each removal stayed provisional. With leases of 1 s it finished and held, in 443,296
states and 83 s, which is too much for the tests.

## The decision

The last line rules out a default: P2 would then depend on nobody restoring a disk. It is one setting for a site, `offline_start_sites`, with `*` for all.
`offline_start_tags` stays for nodes without a site, and both set the same lease term, so there is one mechanism.

Two other things decide whether a dock works in an outage. The pair must be peers already, so same-site rules are peered in advance within each site. And an operator
must be able to see that a node is ready, so `status` says `can start offline` once the lease is on disk.

Not solved: a scanner without a battery-backed clock boots with a time in the past, and then waits for a controller.
