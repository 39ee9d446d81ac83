# Proposals that commit late or twice

## Problem

A replica validates a proposal on its own state. The entry commits later, and a second time if an attempt had no answer. A replica
that is cut off repeats its batch until it is back, so no time limits the delay. In simulation seed 1033954, a second copy of an
enrollment committed 3.4 s late, after the node had rotated its key and been removed. With a reusable token, it enrolled the name
again, under the retired key.

## Enrollments

An enrollment is idempotent only while the state has its key. It now carries the generation that its replica saw, and is stale in
two cases:

- A node that enrolled after that generation has lost a key, or a node that was removed after it has been deleted. One number in the
  state records both.
- Its name was removed after that generation.

| option | why not |
|---|---|
| Number the batches, as for reports | It stops a second copy, but not a first one that is late while the node enrolls through another replica. |
| Refuse after any later event, removal or retired key | A mass enrollment at a distant replica could starve during removals or a rotation. |
| Compare only names | A node that is restarted with another `--name` keeps its key. |
| Keep each node's first key | A second key index, which forgets a key when its node is deleted. |
| A time limit | A rotation and a removal take less time than a failover. |

None of these was built.

The first plan was to admit a node again after a stale entry. That repeats the fault: the negotiation still has the old `Hello`,
and does not see that the node has left. It would validate the retired key on the new state. The same could follow a commit that
succeeded, or a catch-up, if the replica then applied the rotation and the removal at once. So only the first admission of a
connection may enroll, and otherwise the node is told to dial again. That costs one dial when a replica has yet to apply the token.

Two cases remain, and both equal an agent that retries with its valid token. An enrollment that was refused can succeed as a late
copy, unless its name was removed meanwhile. A copy of a node's first disk, or a `Hello` that is first read after the rotation, is
a new request.

Seeds 1,000,000 to 1,099,999 now pass at `101511f`, in 857 s on 10 threads of a busy machine. They have 33,380 restores. With the
check removed there, seed 1033954 fails again.

## The other proposals

These come from reading. The simulation commits them late and twice too, but has no API.

| proposal | result |
|---|---|
| A request whose token was revoked before it committed | It took effect, unless it was a rule change on the early path. It now carries its token's hash, and `apply` checks that. |
| A request that the controller repeated across a failover | The second copy could be refused and the first saved later, although the operator had the refusal. The outcome is now unknown, so the client repeats the request as a final attempt. |
| A request that was saved | Its idempotency key returns the first outcome. |
| A policy, a retag, settings, a translation | Each is conditional on what it was prepared on. |
| A resync or a rejoin | It names the incarnation that it ends, and `apply` checks its keys again. |
| An acknowledgement, a key offer or confirmation, a lease release | Each names its epoch or generation. |
| A lease request | It only lengthens what gates wait for. |
| A status, endpoints, addresses, a release | A replica that the node has left is ignored, or its `Online` ends the current session. The node then repeats them. |

At state version 3, entries carry neither new field, because controllers of 0.2.0 apply them too.
