# Two messages that anyone on the path can forge

**Found by** a model, in an earlier review. The first is fixed, and the second is **open**. The figures are from virtual time.

## The cookie `key gone`

**Symptom.** An observer who has a node's public key answers each initiation for it. If no real response arrives in 1.5 s, the dial fails with a false `cut_off`.

**Cause.** The real sender has erased the retired private key, and the cut-off node does not know the new one, so the two share no secret.

**A failed attempt.** A node that ignores the cookie passes the test, but a real cut-off node then gets timeouts, and
`cut_off_node_without_a_session_is_told_by_a_peer_with_a_new_key` failed. The attempt was undone.

**Fix.** Before a node erases a retired key, that key signs its retirement and the recovery epoch. The node stores the signature, and sends it in the new
message `0x8c`. The dialing node checks it with the public key that it dials, and ignores the cookie. A replay states nothing false.

The signature has the format of XEd25519. `curve25519-dalek` does its arithmetic, and AWS-LC verifies it as an Ed25519 signature.
`dropping_a_key_that_has_signed_leaves_no_scalar_in_memory` checks the erasure.

| option | why not |
|---|---|
| our own modular arithmetic, in commit a59c359f | it avoided a dependency, but handled a private key in unreviewed code. With the library, the agent-only binary has 9,971,016 of its 10,000,000 bytes |
| a signature by the identity key, or a hash commitment | peers hold neither, so each peer record would grow |
| a MAC for each cut-off peer | [tried](cut-off-notice-is-lost.md#an-attempt-at-the-rest): the answering node cannot tell who dials |

**Upgrades.** A node still sends the cookie too, because a cut-off node has often missed the upgrade. Such a node can still be deceived. A key that 0.5.0 has
erased has no signature, so a cut-off node of 0.6.0 that dials it gets timeouts until it reaches a controller. Accepting the cookie for such keys would accept it for all.

**Cost.** One signature for each retirement, and up to 768 bytes in the header. The two answers have 136 bytes, against the 148 of the initiation.
A dial checks at most four signatures for each transmission, so an observer can still hide a true notice, as it could by dropping it.

**Tests.** `forged_reply_for_a_retired_key_causes_no_refusal` was an expected failure, and now also sends the signature of another key.
`cut_off_node_is_told_by_a_peer_that_has_rotated_and_restarted` covers the stored signature on real processes.

## A relay's delivery

**Symptom.** Under a flood of forged deliveries, a node sends its cookie replies through the relay to the peer that they name. Each is shorter than the forged frame.

**Cause.** A delivery [has no tag](../relay-trust.md#deliveries-counted-as-proof), so the cookie is the only test of its source.

**A failed attempt.** A node that sends no cookie through a relay passes the test, and every other test of the data plane. But a relayed peer that has to initiate
then gets no session during the flood. With that direction in the flood test, 100 echoes were lost and the gap was 4.4 s, against none and 0.7 s. The attempt was undone.

**Test.** `forged_deliveries_cause_no_traffic_to_the_peer_that_they_name` is expected to fail.
