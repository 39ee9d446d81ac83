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

**Failed attempts.** A second model tester found three lockouts in the first version:

- A machine that always starts from one image lost its key at the 18th start, as the oldest displaced one. A key that was just proved is
  now evicted last: `machine_that_always_starts_from_one_image_keeps_its_node`.
- A restore ignored displaced keys, and forgot the key from before a lost takeover: `copies_of_one_image_keep_their_node_across_a_restore`.
  That key now gives access until the next rotation, even if the lost history had rotated it away.
- A copy with an unwritable disk never resynced if it was cut off or ran 0.3.0. The controller now says whether keys are optional, and
  asks no agent that cannot decline: `takeover_requires_no_keys_of_a_node_that_is_cut_off_or_cannot_decline`.

**Cost.** One added state field. A copy that runs 0.3.0, that cannot write its disk, or that has the instance ID of the original, still
shares the key.

**Still open.** A copy with the instance ID of the original cannot be told from a reboot after a power loss. Fresh keys for each
such reboot would make a whole site resync and change its keys after an outage.
That was not tried. A copy that cannot write its disk cannot keep a new key at all. The expected failure is
`copy_with_the_instance_id_of_the_original_gets_its_own_key`; `key rotate --node` separates the two machines.

## During a rotation

**Open.** A model tester took a node over while its rotation waited for an offline peer. Both machines then have the switched key, and
online peers follow whichever spoke last, until that rotation ends and the owed one runs.

**Attempt.** A node listens on two keys, and needs three here. Replacing the switched key whenever only live peers have it passed
10,000 seeds, but retires a key before those peers confirm, against P4. A peer that had just lost its controller would lose the node
after a plain crash. It was undone. A fix needs a third key in the view and the data plane. The expected failure is
`copy_that_takes_over_during_a_rotation_gets_its_own_key`.
