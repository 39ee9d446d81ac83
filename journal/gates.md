# Where the gates differ from the first design

Each point was found while writing the state machine, by asking what a node that is cut from the
controllers, but still has its tunnels, believes at each step.

## `complete` needs `enforced`

R8 alone makes a change that only adds rules complete at once, since it removes nothing. `policy apply`
returns on `complete`, so a script that applied a rule and then connected would have raced the
fan-out. The state now needs both: no removed flow can pass, and every live node has applied it. The
*next* change still waits only for the first condition, so one slow node delays nobody's start.

That was too strict. On the cellular scenario some gateway has always just dropped off, and a metered node
counts as live for 60 s, so every `policy apply` took 50-59 s while the live nodes had the rules after
66 ms. Two changes followed. A rule change whose removed flows are closed now waits for live nodes only for `step_timeout`, and
then completes without an `enforced` time; it keeps waiting while a replica is silent, because that
replica's nodes are up and a fifth of the fleet. And a node that leaves an update unanswered for 10 s is
offline whatever its heartbeat timeout, which costs no extra bytes and bounds the wait of a wave.

## `enforced` waits for a cohort

With 8,800 churning gateways, a rotation was called `enforced` after 92 s and a renumber after 77 s, and a
rule change for every node never was. The gate asked that no reachable node be behind at one instant. About
40 gateways return each second, each needs seconds to go through the steps, and some drop off again midway.

| option | result |
|---|---|
| Call a returning node live only once it has caught up | Changes what `live` means in every list and metric, and a node with a full disk would never be live |
| Wait only for the nodes that were live at the start | A node that returns 1 ms after the start would be ignored even on a quiet mesh |
| Wait for all during the first `step_timeout`, then for those that have stayed reachable | Chosen. A quiet mesh behaves as before, and the set only shrinks |

Shrinking the set is not enough. A returning node's switch is a wave that its peers have to acknowledge,
and those are in the cohort, so only the waves that switch a member of the cohort count. A rule change that
has completed stays in the same table, and gets its time later.

`freight-cellular.toml` at scale 0.05 does not show the fault: 13.2 s and 10.6 s before, 13.2 s and 10.2 s
after, because only 2 gateways return each second. The runs below use 2,200 gateways among 3,760 nodes,
online for 40 s and offline for 20 s on average, which gives the full fleet's rate.

| seconds to `enforced`, three seeds | before | after |
|---|---|---|
| rotation | 36.0, 36.7, 44.3 | 17.0, 15.1, 17.9 |
| renumber | 30.9, 21.4, 39.7 | 14.0, 11.1, 12.1 |
| rule changes that got a time, of 149 | 1, 0, 0 | 149, 149, 149 |
| their median | | 10.2, 10.1, 10.1 |
| their maximum | | 18.0, 14.3, 16.6 |

The floor is the 10 s after which a silent node is offline. The runs had idle priority on a saturated
machine. One of each version failed P3, with its probe sender 1.6 s and 2.2 s late; P5 held in all.

The new tests also found two early reports. A repeated policy affects no node, and was `enforced` at once if
the first had already completed past a silent node. A revocation was `enforced` while a live peer had not
acknowledged an earlier drop of their peering, because that peer was not in the revocation's audience.

## An abort is not a renumber with the labels swapped

The first idea was to reverse `old` and `new` and run accept, switch and retire again. Counterexample:
X is offline from before the renumber and knows only address `a`. Y has switched to `b`. With swapped
labels Y is "accepting" and X is "switched", the pair is not both switched, so the tunnel carries the
"old" addresses, which are now the `b` ones. X has never heard of them. `Addresses::Reverting` keeps
the labels, and needs no accept step, because everyone has accepted `a` all along. It also need not
wait for nodes that never switched: they have never sent to a `b` address.

## Moving one node needs its peers to take part

R14 says that new addresses are used when both ends are switched. If only X moves, its peer Y has no
step, counts as ready, and X would use its new address towards a Y that has not heard of it. Holding
X's switch until all peers have acked would let one truck delay a hub for a day. Instead the peers go
through the steps with `old == new`, so X sees from Y's record whether Y has accepted. The retire gate
counts only those peers. Counting everyone who receives their records would have made moving one
scanner wait for every offline gateway of the hub that the scanner talks to.

## Acks name their epoch

A node repeats its last ack right after `Welcome`. After a restore, the snapshot that follows may not
be on disk yet, and generation 500 of the lost history would have counted as generation 500 of the
new one.

## A resync keeps the backlog

Clearing a node's backlog at a resync, as a cut-off does, would open gates for a node that is still
forwarding on its old view: in a recovery epoch, for all of them at once. The backlog stays until the
node acks the snapshot.

## The open-flow search is lazy

At the start of a change nobody has acked, so R8 would scan every peering. The scan waits until the
live nodes have acked (or 500 ms, or until another change needs the answer), and then reads only the
peerings between lagging nodes. The price is an ordering rule: it must run before rules, tags or
target addresses change again.

## The clock is stamped, not ticked

Adding "time since my last tick" in a tick entry can fire a lease early: a leader that pauses for 30 s,
commits a grant and then a tick charges the 30 s to that lease. Every entry carries the leader's
monotonic reading, so the clock at a grant is never earlier than the request.

## A drop can meet a new connection

Both ends report a peering idle, an application connects, and the drop arrives: the connection was
reset, which P3 forbids. The window is one commit, or hours if both ends lose the controllers just then.

| option | result |
|---|---|
| Ask before using a peer that was reported idle | Nodes also report the peerings made ahead of use, which are never dropped. An isolated site could not use them |
| Announce the drop, and let either end veto it | No gap at all, but a new operation that released agents cannot decode, and another gate |
| Keep the flows, and ask for the peering again | Chosen. No message changes, and the gap is one commit and one handshake |

A node cannot tell an idle drop from a revocation, so a revoked peer's connections are now reset one
round trip later, by the refusal. Nothing passes in between. If the node's own rules no longer relate
the two, or the address has another owner, it resets at once. The simulation's idle fault now leaves
the flows open half of the time, and requires them to continue within 2 s.
