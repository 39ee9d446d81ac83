# Cloned disks and restored backups

## Problem

Gates counted acknowledgements by node. A copy of a disk acknowledged for an original that was out of reach,
and a change was `complete` while the original forwarded. Two running copies displaced each other every second.
After a restore, gates knew only the backup's rules and peerings, so deny-all was `complete` at once while a
flow from the lost history passed. Both are a process that may forward under a view that no acknowledgement describes.

## What identifies an instance

| option | result |
|---|---|
| A random ID for each run, and the predecessor's ID from the disk | A copy has the predecessor's ID too |
| The boot ID and the directory | Certain, but each power cycle of a truck would leave an earlier instance for a day. It is the fallback on a machine without a hardware identifier |
| `/etc/machine-id` | It is on the disk that was copied |
| The path, in place of the inode | Two containers with copies of one volume have the same path |
| A hardware identifier, and the directory's inode and creation time | Chosen. The directory's lock admits one process, so a run needs no ID of its own |

A wrong "different" costs time, and a wrong "same" costs a promise, so each doubt resolves to different. A copy
of a virtual machine that keeps its MAC address is the remaining wrong "same".

## What a second instance gets

Refusing it until the first one's lease ends needs no new state. But a card that is moved into a spare gateway
would then be stranded for a day. So it resyncs, and the first instance's acknowledged generation and lease end
are frozen and counted by the gates that count leases. A single frozen record, with the oldest generation and the
latest end, would never expire on a machine whose ID changes at each boot, so a node has up to four.

Rotations and renumbers do not wait for an earlier instance, as they do not wait for a node that is cut off: peers
send to one endpoint, so only one copy can have working tunnels. The simulation showed that they waited
anyway, through a dropped peering that the earlier instance kept alive, and that the change named two healthy
nodes as its stragglers.

## After a restore

Holding only removals between pairs of unsynced nodes would complete more changes. But the lost history can
also have other keys, addresses and tags, and R21 promises nothing less than "no change". The gate is one set of
nodes. Changes still start and become `enforced`.

A node that rotated after the backup proves descent from the backup's key with a chain of signatures. Sending
the chain only after a rejection would save about 100 bytes for each rotation in each `Hello`, and cost a second
handshake for every node just after a restore. The chain is always sent, and verified only for an unknown key. A
controller accepts it only until the node has acknowledged the new epoch, so a key that was abandoned cannot come
back later.

Key pairs were found by the generation of their request, which a restore reuses. They now carry the epoch,
and a node erases unnamed pairs of an earlier one. In 1 of 12,000 seeds an offer committed after the new epoch had
started, and peers switched to a key that its owner had erased. A new epoch now repeats every open request.

Two more faults took 50,000 seeds. The key in use signed each new one, so the chain lacked a key that a resync had
committed and the node had never seen in a view; the newest key now signs. And a backup could say that a resynced
node still held an old key for its peers, so the node found an erased key in its view and reconnected for ever.

## What the backup lacks

Release 0.2.0 awaited only the backup's members, so deny-all was `complete` while two nodes that enrolled later kept their flow.

| option | result |
|---|---|
| Let no change complete for one lease after any restore | Exact, but every restore blocks `complete` for a day, whatever the nodes do |
| Await reserved rows, as an earlier instance of each | Built. It is exact for a fleet that imports its nodes first. A row that never enrolled costs a lease or a `confirm-down` |
| Stop a node whose key is unknown and whose epoch is earlier | Built. It covers every node that reaches the new cluster. Such a node cannot prove its name, so its row stays awaited |

Two unreachable nodes that the backup does not even reserve remain a stated limit.

Change IDs also repeated, so a `policy get` or `--if-match` from the lost history vouched for a change that its operator had
never seen. Sending the epoch with each read would have fixed only the first, and left `--if-match`, `rollback` and `abort`.
IDs now skip what the lost history can have used: 100,000, and ten for each second since the newest change. A fixed step would
give two restores of one backup the same IDs, and one of 2^32 would give operators ten digits to type for ever.

## Evidence

The model check has a counterexample without each of the gates `EarlierInstance`, `FirstInstance` and `LostHistory`.
The simulation used to suspend every invariant after a restore, and to accept any node being locked out. It now
restores in about a third of its runs, among other faults, and exempts only the nodes that have not resynced.

## A failure that was the simulator's

Seed 576865 was the one failure among seeds 500,000 to 600,007. After a restore, a node's resync committed at 31.45 s, no
`Welcome` followed, and the node was cut off at 40.2 s without a fault. The first guess, that R18 charged the node for a
proposal whose outcome its replica never learned, was wrong. A crashed replica kept its sockets and numbered new ones
from 1 again, so the outcome of the commit went to a dead socket with the same ID.

## A backoff that looked like a stuck change

In seed 1038528 a change stayed `enforced` with the hold `LostHistory` for the whole timeout of 60 s. A clone was switched off
with its resync in flight, and counted as connected until 45.3 s, so the metered original was refused as a duplicate. Prompts
after an outage of the controllers made it dial eight times in 7.5 s. Each refusal doubled its backoff, so it then stayed
silent, without a lease, for over 60 s. The gates and the operator were right. Treating `Duplicate` as a transient refusal would
let a real duplicate dial every 2 s indefinitely. The delay after a rejection is now at most the time since the first one.
