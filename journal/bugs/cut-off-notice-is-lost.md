# A node that a fleet rotation cut off was silently broken

**Found by** a model tester.

**Symptom.** Its dials timed out, and `stop_reason` stayed null even after a peer had refused it.

**Cause.** One update cut the node off and retired the key of its peer, which closed the session before it sent the notice.
The node also forgot a notice after 5 s, and could not ask again without the new key.

**Fix.** The notice leaves before any key changes. It holds until the view of the node has passed it, and the status reports
it.

**Tests.** `cut_off_notice_outlasts_the_key_of_the_peer_that_sent_it` in `ceview-tunnel`.

**Failed attempts.** Keeping the notice was not enough: with real processes it had never been sent.

**Cost.** None. A node that had no session at its cut-off, or lost that datagram, shares no key with a rotated peer, and
learns only from a controller. `cut_off_node_without_a_session_is_told_by_a_peer_with_a_new_key` shows that, and is expected to fail.
