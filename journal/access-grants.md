# Access grants

## Problem

In a model's trial of 0.4.0, a vendor's SSH could be closed only by a rule change, and that queued behind an offline warehouse. Access has to end at a set time, also
between two nodes that reach no controller, and the controllers must not claim an end that is not enforced.

## How a node knows the time

| option | objection |
|---|---|
| An end on the wall clock | A node's wall clock can step, or stop with its battery |
| A duration, counted from receipt | A backlog or a proxy delays the receipt, by hours for a truck. A restart would need one more stored timer for each grant |
| An end on the replicated clock, whose reading each lease carries | That clock stops without a majority. A lease from after a 2 h outage would lengthen a 4 h grant to 6 h |
| A third clock that adds the time without a majority | It has to trust the wall clocks of two leaders. After a forward step, a node with an earlier lease ends new grants late |
| An end on both the replicated clock and the leader's wall clock, whichever is first | Chosen. Each covers the other's failure, and only a stall together with a backward step lengthens a grant |

A node that forwards always has a lease, and counts it from its request. The lease's two readings plus the time since that request are therefore never behind the
controllers, whatever delayed a message. A grant needs no state of its own on the disk or in a gateway's copy of a device: the stored lease has the readings.

A lease can be an hour older than a grant, and a node's clock 1% slow. Allowing for that at the controllers would keep each expiry at an isolated site `ending` for 1% of a whole
lease, or 14 minutes. The node subtracts that drift instead, and renews its lease at a random time in the first quarter of the grant, which gives it back. The same
renewal corrects a reading from before an outage of the controllers. The cost is one lease for each node that gets a grant.

After a reboot only the wall clock measures the downtime. A stored lease accepts that, by the operator's choice. A grant does not, and is inactive until the next lease.

A node without a lease keeps its grants active. It forwards nothing, and the flows that a restart has stored would otherwise be reset before the lease arrives.

## Where the grants are

| option | objection |
|---|---|
| A part without a queue, in the union of rules | The first plan. A rule that a grant also has would not count as removed from the policy. An offline pair would keep that rule after the grant's countdown, and the expiry would claim an end. An agent of 0.4.0 would get a rule that it never ends |
| A list in each view, apart from the rules | Chosen. The search for removed flows, the barriers and the queues never see a grant. The filter looks at a second rule set only when the first denies |

Peerings, impact and the `deny` tests do read both. The union for the first two is cached by the identity of its inputs. An edit of `main` keeps the compiler's cached
tests, and lists the nodes only if a test has the port of a grant.

A grant has no CIDR, and an address becomes a node's name. A renumber then has nothing to translate and nothing to refuse.

A part's rules may name only its own selectors, so that no retag takes them out of bounds. That would make a team open its whole tag to reach one server. A grant may
name one node within the part, and is revoked in the entry that takes that node out.

## Claiming the end

An end, and a retag that takes nodes out of a grant, store two bitmaps and no pairs. Once the live nodes have acknowledged, a timer intersects both with the lagging
nodes, and looks for one peering from the smaller. The record is dropped when there is none, or when the countdown has certainly ended.

The first version completed an expiry after a restore as soon as the countdown had ended. The model check and the second seed of the simulation reported R21: no change
completes while a node may run the lost history. It now waits like any other change.

The simulation also found that the classes of rule edits put a removed node together with the later owner of its name. A grant then reached the wrong nodes in 11 of 400
seeds. Inactive nodes are now matched one by one.

## Agents of 0.4.0

Giving them the grant as a plain rule would leave its end to the other node, which may be the vendor's. They get none, so the flow is denied. Their sessions skip the
operation, and an upgraded agent is sent its list. An agent writes a checkpoint for each such operation, because 0.4.0 could not read it in the log after a downgrade.

Withholding the grant was not enough. A staged rule made a source of 0.4.0 pass the flow, and the destination's grant accepted it. A filter now skips the grants for a peer whose endpoints
lack the capability. A list of excluded nodes in each grant would have cost a generation for its whole audience at each upgrade of an agent. A peer that has published no endpoints yet
counts as current, so that the first packets of a new node and the machines of an old mesh pass; its flows are judged again when its endpoints arrive.

## Checks

The oracle compares every node with real time, and every pair with the claimed ends. The model check and the scripted scenarios each fail without
`Gate::AccessCountdown` and without `Gate::WithdrawnAccess`. The random seeds notice only the first: 400 of them passed without the second, which needs both ends of a
peering offline at a revocation.

The history checker knows a grant only by its request and its traffic. It refuses a delivery after the duration plus 1%, and requires one in the last 2 s. It does not model a revocation
or a retag of a grant.
