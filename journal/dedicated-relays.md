# Relays apart from the controllers

## Problem

Every controller was the relay. Relayed traffic shared the interfaces that rule changes need, and ended with the last controller. More
relays meant more holders of the authority's key. Unless a figure is given, the options below were compared by argument.

## What a relay is

| option | objection |
|---|---|
| an agent with a tag, like a proxy | It has an address, rules and keys that rotate. A dead relay that `*` selects would hold removals until its lease ends |
| a non-voting replica | It has the whole state, the authority's key included |
| a record of its own, with a name, an address and a key | built |

The operator gives the address, and not the relay: whoever holds a token could otherwise aim a fleet's keepalives at any host.

Nodes pin the relay's key from the cluster's description, and the relay signs its own certificate. A certificate from the authority would need
renewal and revocation, and the controllers' peer port accepts any that allows client authentication.

## What it knows

A relay checks each frame against the sender's WireGuard key, and forwards only between peers, or any member could spend a gateway's data plan.

| option | objection |
|---|---|
| tickets that a controller signs for each node | Work for each node in every rotation, a revocation list besides, and no peerings |
| only the nodes that it has seen, fetched on demand | Without controllers, no node could move to a third relay or fall back from UDP |
| edits from `apply` | Work for each node and relay inside `apply` |
| a full copy, which the controller compares with digests | built |

The comparison reads 256 nodes under one lock, and pauses for ten times its work. So the copy lags by 0.5 s or more, and a rotation switches
keys faster than that. A relay already deferred frames while its controller applied an entry. The same queue now waits for a lookup of the frame's two
nodes. The wait ends after 250 ms, because a node whose NAT has rebound needs its refusal also while that controller is silent.

The copy is on disk, so a relay restarts without a controller. A relay is announced only once it has the copy: one that answered queries sooner
would attract nodes and refuse them.

A metered node learns of its controller's failure from a check request, which passes its NAT only from a relay that it uses. So each relay has
an uplink to every controller, and drops the duplicates.

## How a peer finds a node

A node behind NAT publishes its home, and senders look for its standby at every relay. That does not scale past eight.

| option | objection |
|---|---|
| publish the standby | Each new one is a commit, and none can be published while the controllers are down |
| assign both by a hash | Ignores distance |
| regions that the operator names | Nodes have none, and are not always connected to a near controller |
| a hash gives eight candidates, and round trips choose among them | built. With a third of many relays near, 96% of the nodes have a near candidate |

A node cannot tell a dead relay from its own outage, and trucks drop out all day. Moving then would cost two commits for each dropout. So a home counts
as failed only after another relay or a controller was heard.

An agent of 0.4.0 knows only the controllers' relays. Withholding the list until the whole fleet is upgraded would let one offline truck block
the feature, and forwarding between relays is a second protocol. Instead a node stays at the controllers while one of its own peers lacks the capability. A node whose
firewall blocks the new relays withdraws that capability, so the same rule covers it.

## When every relay is outdated

A tester cut three relays off from the controller and rotated the keys. All relayed traffic stopped until the uplinks returned: the relays
answered queries, so no node counted them as failed, and each refused the new keys. A new node or peering fared the same, and a missing peering was not even refused.

| option | objection |
|---|---|
| a relay without a controller stops serving | It cannot tell that from an outage of all controllers, which it exists to survive |
| a rotation waits for the relays | One dead relay would hold it, and it does nothing for a new node |
| count a refusal as a failure, and try the next candidate | Up to eight relays in turn, at three round trips each |
| after refusals by two relays, move to the controller and withdraw the capability | built. A peer is reachable at two relays only, and the withdrawal already moves the peers |

The node moves only after its controller's relay has answered, because otherwise it would leave relays that still carry its other tunnels. It returns only after a presence
query was answered or three were lost, so it does not alternate. A reload forgets the refusals, and the node finds them again.

A relay first trusted its directory for as long as it had a subscription. A controller without a majority closes that only after 3.5 s, and a silent one is left after 3 s.
Meanwhile the relay dropped the frames of a new peering without a refusal.

| option | objection |
|---|---|
| refuse every unknown peering | A relay whose lookups are backlogged in an overload would send its nodes to the controllers |
| confirm the majority for each lookup | It adds a round trip to the leader to each new key, and to the refusal that a rebound NAT needs |
| a heartbeat says whether the replicated clock has advanced, and that holds for 1 s | built. A majority commits several entries a second anyway |

An election therefore causes refusals too, but only of frames that the relay could not forward.

## Figures

An idle metered gateway behind NAT sends and receives 622,440 bytes a day for its relays in the test network. With eight dedicated relays it is 665,820, because the home now answers
every 125 s, and 689,640 if two of them are dead.

`scenarios/faults/relays.toml` passed with eight seeds at once on 16 reserved cores, with a longest gap of 0.79 to 1.25 s. The same traffic without dedicated
relays stopped for 5.9 s in an outage of 5 s. An earlier attempt with those seeds, at a load average above 230 on 32 cores, failed seven times: every flow
had gaps, and nodes gave no status for 5 s.

One relay forwarded 61,000 to 75,000 frames a second on one saturated core, in three runs with a development build on loopback. That is about 15 µs a frame, of which
`perf` puts 80% in the kernel, where a send on loopback also delivers to the receiver. So the system calls are the limit, at two for each frame. Sending from several threads,
or in batches, is the next step and was not tried. With 100,000 nodes the relay grew from 20 to 68 MiB, and reached 85 MiB in the run's last transitions. The controller's share
of that work was not measured alone.
