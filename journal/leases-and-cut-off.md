# Leases, liveness and `offline_start`

## Liveness without heartbeats in the log

`enforced` needs a replicated notion of who is live. Committing each heartbeat is the direct way: at one
every 2 s from 40,000 nodes it is 20,000 records a second for ever, and the leader's work grows with
the fleet. Instead the state records which replica serves each node. A replica reports a node when it
arrives and when it has been silent for its heartbeat timeout, and reports itself once a second. If a
replica falls silent, its nodes become offline 10 s later unless another has claimed them.

Reports from two replicas can cross. `Offline` counts only from the replica on record, and a session
that sees another replica on record claims the node again at its next message. A closed connection is
not an `Offline`: the node may be moving to another replica, and calling it offline would let
`enforced` be reported while it forwards on the old rules.

## Why `offline_start` is off

A node that resumes from its disk without asking enforces whatever that disk says. R8 lets a change
complete on one end's ack, so one restored disk next to one offline peer reopens a removed flow, and
nothing in the system can notice. The cost of the default is that a scanner which reboots while its
site is isolated stays dark. That is a delay and not a wrong answer, so the operator opts in for each
tag whose disks are never restored.

## Proving keys instead of guessing

A node that crashes during a rotation cannot know which of its identity keys are committed. Trying one
and falling back on a rejection needs two TLS handshakes, and a lagging replica's rejection looks the
same as a real one. The node proves all its keys in `Hello`, by signing the TLS exporter. That also
tells the controller which keys the node has lost, and rotating the identity key needs no reconnect,
which saves 40,000 handshakes in each rotation.

## The 10 s answer timeout of a metered node

The controller shortened a metered node's 60 s timeout to 10 s when it sent an update, and any message
restored it. That was wrong in both directions:

| case | before | now |
|---|---|---|
| Full disk: no ack, and no new status after the first failure | disconnected at each change, for a TLS handshake on a metered link | a node that has reported an error keeps 60 s |
| A write that takes over 10 s | the same | the node sends a heartbeat every 5 s while it owes an ack |
| The node acks one update, and goes silent before the next, which is already on its way | live for 60 s | 10 s until the last update is acked |
| The connection closes, so no update is sent at all | live for 60 s | offline 10 s after the close |

The backlog of an admission does not start the 10 s, because a large one on a slow link would never
finish. The node's first message does.
