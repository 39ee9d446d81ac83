# `confirm-down nodes~suspected` ended the stored lease of a node that was only off

**Found by** a model tester, on unreleased code.

**Symptom.** A node in `offline_start_tags` was confirmed down, and then the group. Deny-all was `complete`. The node started from its
own disk without a controller, and connected.

**Cause.** The group confirms copies and old disks. The current disk was suspected again only if the node still had a lease.

**Fix.** The group excludes such a node, so only `NAME~earlier` or the lease's end releases it. `confirm-down` also no longer prints
"no change waits for it", which was false in that case.

**Test.** `removal_waits_for_a_stored_lease_after_an_acknowledgement_or_a_confirm_down`, which had required the early completion.

**Cost.** One more name to confirm for each such node.

**Failed attempt.** The first fix read the node's current tags and settings, and a second model tester removed those first. The state
now records when a stored lease ends: `a_group_confirmation_keeps_a_lease_that_was_stored_under_earlier_settings`.

A third model tester confirmed the group before the node. That path also read the current tags and settings, and now uses the
recorded end too: `a_lease_stored_under_earlier_settings_survives_a_confirmation_before_its_release`.
