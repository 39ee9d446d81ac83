# Ephemeral nodes

## Problem

In a model's trial of 0.4.0, a container that had run for 2 s stayed as an offline node, and held a renumber for its lease of a day. Its restart with an empty volume was refused.

## When a node is removed

| option | objection |
|---|---|
| Leave ephemeral nodes out of the gates | A silent one can still forward, under old rules, keys or addresses. That breaks P2 and P4 |
| Remove it when it goes offline | It keeps its lease, so a removal between it and an offline peer would still wait for a day. A controller's failure would also remove healthy nodes |
| A short lease, and removal when that is released or has ended | Chosen. No gate changes, and the wait is bounded by the lease |

The default lease is 2 minutes and is renewed every 40 s. The cost is that such a node stops forwarding after 80 to 120 s without a controller. It is not removed for an outage of
the controllers, because the replicated clock stops.

The removal at first trusted that the node has stopped. [That was wrong](bugs/removal-trusts-a-clean-stop.md), so each container leaves a change open for as long as one of its peers is offline.

The lease belongs to the token and not to the settings, whose API type refuses unknown fields in clients of 0.4.0.

## Starting again

A token replaces its own node once that is offline, so a restart with an empty volume need not wait for the lease. It does not replace one that a rule or a grant names: the
token's other holders would gain that access.

A removed node that returns with its disk gets a rejection of its own, and erases itself. `Revoked` was not reused, because a revoked container that holds a reusable token must
not enroll again by itself. The agent exits instead of enrolling in the same process, whose applications have its old address.
