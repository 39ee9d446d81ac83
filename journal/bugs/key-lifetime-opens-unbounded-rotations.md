# `key_lifetime` opened one more rotation each second

**Found by** a model tester.

**Symptom.** Open rotations accumulated after a node had resynced with fresh keys beside an offline peer.

**Cause.** That node waits for its peer before it rotates again. It was queued in a rotation, but its keys named none, so it
stayed due.

**Fix.** From state version 5, a node that an open rotation has queued is not due.

**Tests.** `key_lifetime_starts_no_rotation_for_a_node_that_one_has_queued` in `ceview-rollout`.

**Cost.** None.
