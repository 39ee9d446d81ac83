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
still learned only from a controller.

## An attempt at the rest

A prototype let the peer authenticate a notice just before it erased its old key: one key agreement and one MAC for each cut-off node.
It answered an initiation for an unknown key with that notice, in a new message type, and the cut-off node checked it with the keys that it
had. The test above then got `cut_off`. The prototype was dropped:

| problem | evidence |
|---|---|
| the peer cannot decrypt the initiation, so only its source address names the sender | a node that returned from another address still got no refusal |
| the key agreements must precede the erasure, and so block the packet path | 390 ms for 9,999 cut-off peers, in the test profile on a shared machine |
| the notices exist only in memory, and cannot be made again | a restart of the peer loses them |

That is a new pause at hubs, and a new answer to unauthenticated datagrams, for a better error in some of the cases. A notice that a
controller signs would cover a new address and a restart. It needs a signing key in each node's view, and was not built.

## The second fix

The peer need not know who dials. A key leaves a node only once each peer has its successor or is cut off (P4), so whoever still dials
it is cut off. And WireGuard has an answer that needs only the public key: the cookie reply, which is bound to the initiation.

A node stores its last eight retired public keys, and answers an initiation for one with a reserved cookie. The dialing node then refuses
the packets that have waited 1.5 s without a session, and reports `cut_off`. That takes no key agreement, and works from any address and after a restart.

**Tests.** `cut_off_node_is_told_by_a_peer_that_has_rotated_and_restarted`, on real processes, and
`cut_off_node_without_a_session_is_told_by_a_peer_with_a_new_key` failed without it.

**Cost.** Up to 256 bytes in the header, and eight more MAC checks for an initiation with an unknown key. The refusal takes about 2 s. An observer
on the path who has the public key can forge the answer. That turns the timeout of a silent peer into `cut_off`, also in the status until a
controller answers, and stops no traffic. A revoked node without a controller reads `cut_off` too. An agent of 0.3.0 takes the answer for a
cookie, and repeats its initiation up to four times.

**What remains.** A restore can take a key from a node, or lose a peering, without any gate. A node therefore forgets those keys in a new recovery
epoch, and the answer counts only within one epoch. `cut_off_node_is_told_by_a_peer_in_a_later_epoch` is expected to fail. Release 0.3.0 stored no such keys.
