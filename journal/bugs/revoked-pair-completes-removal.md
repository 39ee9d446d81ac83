# A removal completed while two revoked peers carried it

**Found by** a model tester, on real processes. Release 0.3.0 has it.

**Symptom.** Two isolated peers were revoked. The second revocation and two later rule changes were `complete`, and a flow that both
changes denied still connected.

**Cause.** A dropped peering was kept only for an end that is a member, so the second revocation forgot it.

**Fix.** From state version 5 it is also kept while both ends are leased, and neither has acknowledged the drop.

**Test.** `revoking_the_awaited_peer_does_not_complete_a_revocation`, which had required the early completion.

**Cost.** Such a pair holds a removal of its flows, and the queue behind that, as two offline peers do: until a lease ends or one is
confirmed down.

## Two online peers held the queue

**Found by** a second model tester, with `node revoke a b` and a pause of 0.3 s.

**Cause.** A revoked node acknowledged nothing, so two that had stopped looked like two that were isolated.

**Fix.** From state version 5, a controller sends a leased, revoked node `ResyncRequired` before the rejection. The node discards its lease, also on disk, and
answers. The answer ends the waits for that node's acceptance of another revoked node. It closes a pair only once both ends have given it,
because a revoked node can lie, and the guarantees assume only one unmodified end. Another instance is not asked, and another lock leaves a suspected
instance (R33). An agent of 0.3.0 gets the reason `CutOff`, unless it may have stored its lease.

**Rejected.** If the pair held only `complete`, its flow could outlast a third rule set (P2). Treating the answer as a released lease would let a hostile node
complete a removal that its offline peer has not applied. A flag in `Hello` can be older than a lease.

**Tests.** `two_revoked_peers_do_not_hold_the_queue`, `copy_of_a_revoked_node_confirms_no_stop_for_the_original`, and
`two_peers_that_are_revoked_together_hold_no_change` on real processes.

**Cost.** One commit for each revoked node that connects. An agent of 0.3.0 reads `cut_off` during it.

## A restore lost the answers

**Found by** a model tester, who restored a backup from between the revocations and the answers. The pair held the queue again.

**Cause.** A rejected agent dials again only at a prompt from a later epoch, and only members were prompted.

**Fix.** A restored cluster also prompts each revoked or removed node whose answer it lacks.

**Test.** `revoked_peers_confirm_their_stops_again_after_a_restore`, on real processes, which failed without the fix.

**Cost.** Such a node dials once for each round of prompts that reaches it.

**Still open.** A revoked agent has left the relays, so no prompt passes its NAT, and one of 0.3.0 does not dial again. The restored state cannot tell such a
pair from an isolated one that still forwards. It holds the queue until both agents restart or one is confirmed down, and `change show` names them. The
expected failure is `a_restore_keeps_the_stops_of_revoked_peers`.

The open cases after a restore are **settled** in [unknown-lost-history.md](../unknown-lost-history.md).
