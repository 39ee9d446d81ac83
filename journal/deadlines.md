# Whom a deadline cuts off

## Problem

Release 0.1.0 cut a node off for any response that was `grace` late after the deadline. That was too harsh: a retire step, an
abort and a frozen controller each cut off healthy nodes. It was also too lenient: every response started a new grace period, and
200 nodes that were online for 4 s and offline for 8 s on average held a rotation 25 to 45 s past its 20 s deadline.

## One grace period for each change

| design | result |
|---|---|
| Grace runs from a node's first lateness, and ends with the deadline's at the latest ("Cut a node off only for its own lateness, and accept a second rotation") | The flapping rotation still missed 30 s on three of three seeds. A run of `audit-charging.toml` on a busy machine lost all four hubs. Its history was not kept; the likely cause is that two stalls of 2 s were enough |
| Lateness adds up over the steps | Chosen. A hub that stalls for 3 s and then for 6 s survives |

The second gives up a strict bound. A node that is first asked after the deadline, because a peer returned at the last moment,
gets its own grace period. A bound and "only for its own lateness" cannot both hold for it. A resync starts a new grace period
too: one simulated node was cut off again each time before it could acknowledge its snapshot.

We expected the first design to end the flapping rotation on time. It did not, because a node that drops off between its
acknowledgement and its confirmation counts as connected for 10 s, and a connected node was never late for a confirmation: its
peer may be the silent one.

| next attempt | seeds on time |
|---|---|
| Charge the end with fewer peers, if it has used its grace period ("End a rotation on time although a late node still counts as connected") | 2 of 6. It also cut off a peer that had confirmed, after every resync |
| Send both ends a generation that changes nothing, and charge the one that leaves it unacknowledged | 4 of 8, in 24-26 s. The others took 32-73 s |
| Also accept one end's confirmation, if the other has acknowledged the switch | 8 of 8, in 23-25 s. Chosen |

In the slow runs the flapping node had confirmed, and the hub still held its half of the old session. Nobody was late, and nobody
could use that session.

## A resync that replaces a key

The resync replaced the key at once. A peer that had been offline since before the cut-off knew only the old one, and lost its
tunnel silently.

| option | objection |
|---|---|
| Cut those peers off | They did nothing wrong |
| Resync with the old keys, then rotate | Every live peer would accept a key again that a complete rotation had retired |
| The owner alone keeps the old key, until those peers have acknowledged | Chosen. No peer's view gains a key, and no message changes |

A node listens on two keys at most. One that was cut off after its switch may have peers on either, so it keeps both and its offer
is ignored. If a later rotation has superseded them, a rotation with a deadline of zero follows, which cannot be aborted: the simulation
aborted it, and the superseded key outlived a complete rotation.

## An emergency rotation

Moving a node from the open rotation to the new one would complete the first with its key unretired. Its new keys may also
predate the emergency. The node therefore finishes the first rotation and rotates again. That loses no security, because the same
offline peers keep an exposed key valid either way, and the new deadline applies to them. That second key satisfies every rotation that was
queued by then; a simulated node had worked through 25 in turn.
