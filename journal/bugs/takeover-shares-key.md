# After a takeover, connections reached the earlier machine

**Found by** a model tester.

**Symptom.** An online peer connected to the original, which had lost only its controllers, and a rotation stalled.

**Cause.** Both machines had one WireGuard key, and the peer followed whichever spoke last.

**Fix.** From state version 5, an instance that replaces a leased one resyncs with fresh keys, and keeps the old key for
offline peers. The displaced identity key can still take the node back until the next rotation. If peers use two keys
already, an automatic rotation follows instead. A rotation does not wait for the sessions of an earlier instance once the
owner has confirmed.

**Tests.** `copy_that_takes_over_gets_its_own_key_and_keeps_the_old_one_for_offline_peers`,
`displaced_instance_can_take_its_node_back_until_a_rotation` and `sessions_of_an_earlier_instance_hold_no_rotation` in
`ceview-rollout`.

**Cost.** One added state field. A copy that cannot write its disk, or that has the instance ID of the original, still
shares the key.
