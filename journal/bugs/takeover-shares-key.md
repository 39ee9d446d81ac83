# After a takeover, connections reached the earlier machine

**Settled** from state version 6 by [fencing tokens](../fencing-tokens.md), which replaced the three expected failures below. The fresh keys remain where an agent of 0.4.0 takes part.

**Found by** a model tester.

**Symptom.** An online peer connected to the original, which had lost only its controllers, and a rotation stalled.

**Cause.** Both machines had one WireGuard key, and the peer followed whichever spoke last.

**Fix.** From state version 5, an instance that replaces a leased one resyncs with fresh keys, and keeps the old key for
offline peers. The displaced identity key can still take the node back until the next rotation.
A rotation does not wait for the sessions of an earlier instance once the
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
[Two attempts](#fresh-keys-for-another-lock) failed. A copy that cannot write its disk cannot keep a new key at all. The expected failure is
`copy_with_the_instance_id_of_the_original_gets_its_own_key`; `key rotate --node` separates the two machines.

An agent of 0.3.0 cannot decline a request for keys, so asking it locked out a copy with an unwritable disk, as above. The expected failure is
`copy_that_runs_the_previous_release_gets_its_own_key`.

## During a rotation

**Symptom.** A model tester took a node over while its rotation waited for an offline peer. Both machines then had the switched key, and
online peers followed whichever spoke last, until that rotation ended and an owed one ran.

**Cause.** A node listened on two keys, and needs three here.

**Failed attempt.** Replacing the switched key whenever only live peers have it passed
10,000 seeds, but retires a key before those peers confirm, against P4. A peer that had just lost its controller would lose the node
after a plain crash. It was undone.

**Fix.** The node's own view names the oldest key that a peer may use, and the newest. The node also keeps each key that it generated between those,
answers on it and falls back to it, so no format changes. If it keeps the key from before the rotation, the rotation waits until its peers have the new one.
The original can take the node back with the switched key, and not with the one from before the rotation.

**Tests.** `copy_that_takes_over_during_a_rotation_gets_its_own_key` failed without the fix, and
`takeovers_during_a_rotation_get_fresh_keys_and_keep_those_of_offline_peers` without the fallback.

A model tester broke the first two versions in four ways:

| how it showed | fix | test |
|---|---|---|
| the takeover completed the rotation, so its deadline cut off nobody | the node is queued in that rotation again | `takeover_keeps_the_deadline_of_a_rotation` |
| that second round locked the original out, and an abort skipped the node | it only waits there, and gets no further keys | that test, and `original_can_take_back_a_node_that_was_taken_over_during_a_rotation` |
| a restore erased the old key that an offline peer used, as in 0.3.0 after any resync | it stays unless the node's `Hello` lacks it | `restore_keeps_the_old_key_of_a_resynced_node_unless_the_node_has_erased_it` |
| the copy of a cut-off node still shared the switched key | its readmission takes the offered key too | `copy_of_a_node_that_was_cut_off_during_a_rotation_gets_its_own_key` |

**Still open.** A node listens on four keys at most. A further takeover during one peer's absence shares the fourth, and an automatic rotation follows.
Each takeover can leave another offline peer with another key, which P4 protects, so no bounded number of keys suffices. Without a bound, a crash loop
would grow each `Hello` and each round of handshakes. The expected failure is `copy_that_listens_on_four_keys_gets_its_own_key`.

## Fresh keys for another lock

Both attempts treated a process with another lock as a takeover if its predecessor had not released its lease. Both gave the exact copy its own key, and
were undone. They ran only in the tests of `ceview-rollout`.

| attempt | what an ordinary power loss then did | test that failed |
|---|---|---|
| fresh keys each time | each displaced a key, of which 16 are kept, so an older disk of the same machine was locked out without any rotation | `an_old_disk_keeps_its_node_after_many_power_losses` |
| fresh keys once between rotations | the node erased the key in the latest backup, so after a restore its peers would lose it until it had resynced. A copy made after one power loss would share the key again | `a_backup_from_before_a_power_loss_has_the_key_of_the_node` |

No rule passes both that test and the expected failure, because the two send the same messages. An automatic rotation in place of the takeover would lock out
every older disk at the first power loss.
