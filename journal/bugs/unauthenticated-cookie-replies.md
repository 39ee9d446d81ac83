# Two messages that anyone on the path can forge

**Found by** a model, in an earlier review. **Open.** The figures are from virtual time.

## The cookie `key gone`

**Symptom.** An observer who has a node's public key answers each initiation for it. If no real response arrives in 1.5 s, the dial fails with a false `cut_off`.

**Cause.** The real sender has erased the retired private key, and the cut-off node does not know the new one, so the two share no secret.

**A failed attempt.** A node that ignores the cookie passes the test, but a real cut-off node then gets timeouts, and
`cut_off_node_without_a_session_is_told_by_a_peer_with_a_new_key` failed. The attempt was undone.

**Not tried.** A node could sign the retirement with the old key before it erases it. That needs XEdDSA, a stored signature and a new message, since a cookie has 16 bytes.

**Test.** `forged_reply_for_a_retired_key_causes_no_refusal` is expected to fail.

## A relay's delivery

**Symptom.** Under a flood of forged deliveries, a node sends its cookie replies through the relay to the peer that they name. Each is shorter than the forged frame.

**Cause.** A delivery [has no tag](../relay-trust.md#deliveries-counted-as-proof), so the cookie is the only test of its source.

**A failed attempt.** A node that sends no cookie through a relay passes the test, and every other test of the data plane. But a relayed peer that has to initiate
then gets no session during the flood. With that direction in the flood test, 100 echoes were lost and the gap was 4.4 s, against none and 0.7 s. The attempt was undone.

**Test.** `forged_deliveries_cause_no_traffic_to_the_peer_that_they_name` is expected to fail.
