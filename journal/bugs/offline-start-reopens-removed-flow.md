# A node in `offline_start_tags` reopened a removed flow

**Found by** a model tester.

**Symptom.** After a complete removal, the node started without a controller from an old disk, or after a `confirm-down`,
and reached an offline peer.

**Cause.** The controllers counted its newest acknowledgement. Each stored lease stays usable until it ends, with the view
that was stored beside it.

**Fix.** From state version 5 each such grant leaves a suspected instance at its generation. `confirm-down NAME` does not
end those; `NAME~earlier` and `nodes~suspected` do.

**Tests.** `removal_waits_for_a_stored_lease_after_an_acknowledgement_or_a_confirm_down` in `ceview-rollout`.

**Failed attempts.** In 2 of 6,000 simulated schedules, the first version kept a revocation open for a revoked peer whose every
instance had acknowledged it: `revoked_peer_that_had_acknowledged_holds_a_revocation_only_by_its_old_disk`.
A second model tester showed that a restore forgot the renewals of the lost history. It now suspects a new lease of each such node:
`removal_waits_for_a_stored_lease_that_the_lost_history_renewed`.

**Cost.** A removal between two such nodes, and the revocation of a peer of one, completes one lease later unless an
operator confirms, even if all are online. Two old disks are indistinguishable from a site that lost power, so nothing
shorter is safe. Up to 32 small records for each such node.

**A later lead.** A change stayed `enforced` after an upgrade from 0.3.0. Real clusters were upgraded with an open change of each
kind, and with agents that were paused, stopped or killed. Every change completed, except removals between nodes in
`offline_start_tags`: version 4 did not record the generation of a stored lease, so the upgrade suspects one for each such node.
`change show` named them, and `confirm-down nodes~suspected` completed those changes.
