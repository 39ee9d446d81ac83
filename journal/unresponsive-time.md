# One unresponsive time for each node

This replaces the lateness of [deadlines.md](deadlines.md) from state version 4.

## Problem

Release 0.2.0 cut off nodes that no operator had agreed to lose, and spared others for too long.

| case | what happened |
|---|---|
| A node resyncs during two rotations | The automatic rotation had a deadline of zero, and cut off its offline peers after 11 s |
| A node resyncs while a renumber awaits `approve-retire` | Its switch made punctual peers late for a deadline that had long passed |
| A controller restarts for 1 s | Every node that it had served was excused for over 70 s, also those that had been silent before |

Lateness was kept for each change and node, started at a different time for each kind of response, and the failover excuse was
added on top. The cut-off time could not be told without reading the code.

## The rule

A node is cut off at `max(deadline, unresponsive_since + grace)`. One pass a second keeps that time for all changes. A controller's
failure can only keep a node from becoming unresponsive, so the presence code needed no change. The pass judges no node before its
controller could have been found silent, which takes 1 s.

## Nodes that flap

`flapping-extends-deadline.toml` has 200 nodes that are online for 4 s and offline for 8 s on average, and must end a rotation
within 10 s of its 20 s deadline. The runs shared 32 cores at a load average of 30 to 70.

| design | runs on time | seconds |
|---|---|---|
| 0.2.0 | 12 of 12 | 23.5-25.2 |
| Each responsive second cancels one unresponsive second | 3 of 5 | 23.8-30.8 |
| Unresponsive time counts until the node has been responsive for a whole `grace`. Chosen | 24 of 25 | 23.2-30.1 |

We expected the first to be enough, and it needs only one stored time. But a node that returns needs up to 4 s to confirm a key, and
earned as much back meanwhile. The chosen design is still slower than 0.2.0 in its tail. In the traces, one node acknowledges every
probe for some seconds without confirming, or answers just before `step_timeout`. The handshake backoff changed between the two
releases, and we did not separate its share. Cutting off such a node while it responds would bound the tail, but would also cut off a
hub that has just recovered from a stall.

Counting an episode until the pass that sees its end overcounted by up to 1 s, and cut off a hub that stalled for 3 s and then 6 s.
It now ends at the previous pass.

The empty generations near a rotation's deadline stay. Without them a silent end counts as connected for 10 s, or 60 s if metered.

## What the simple rule got wrong

| finding | correction |
|---|---|
| In an outage, nodes become unresponsive one by one, so each pass would cut off fewer than the 100 that need approval | The hold counts every awaited node that is unresponsive |
| With no cut-off before `approve-retire`, a straggler keeps the drain from starting, so the hold never showed | It also shows once the deadline has passed |
| Suspending the deadline only postpones the harm: at the approval, a peer that was asked a minute ago is past it | A step that starts during a suspension gets the whole duration. Restarting the deadline for everyone was rejected: in a fleet that churns it would never pass |
| If every later rule change's deadline covered earlier removals, the default of the next change would undo an operator's extension | Only an explicit deadline covers them |
| Simulation seed 9484: the revocation that a replacement token starts cut off a peer, although no operator had submitted it | It has no deadline, like an automatic rotation |

The cost: a superseded key that a resynced node keeps for an offline peer now lasts until that peer returns or its lease ends. The
rotation that superseded it names the node meanwhile ([remaining-access.md](remaining-access.md)).

## Slow proxies

Seeds 1002579, 1004876 and 1057281 cut off a healthy node. Its proxy delayed everything by about a second, which is under the 2 s after which
a node leaves, and over the seeds' `step_timeout`. Changes followed each other, so the node always owed one, and the delays added up to `grace`.
Making nodes leave a slow proxy was rejected: an overloaded controller looks the same, and the moves would add to its load
(`ten-times-the-fleet.md`). A node behind a proxy is now judged only after the 5 s that a proxy may take, or after `grace` if that is shorter.
A real silence still counts from its start, so no cut-off of a silent node comes later.

## Checks

The oracle now fails a cut-off by an automatic change, during an approval, or of a node that was live and owed nothing. Its first
version forgot that a snapshot is owed without being in a backlog (seed 12439). Seeds 6,000 to 21,999 then passed, as did the quick
model check and twelve of the large configurations.
