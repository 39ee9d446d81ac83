# A new token did not bring a node back to a restored authority

A model tester restored a backup from before `rotate-ca` and `retire-ca`. An enrolled node trusted only the lost authority, and a
new token did not help, because an enrolled node took only a token's addresses.

The node now adds a token's anchors if it has none of them and the token lists one of its controllers. The next controller
replaces the list. Trusting every token would undo `retire-ca` wherever the enrollment token stays in `agent.env`. A token has no
date, and 0.3.0 refuses one with a further field. So the file `seen-tokens` has a hash of each token that the agent has started
with, and only the first start with a token counts.

Test: `only_a_new_token_makes_a_node_trust_a_retired_authority_again`.

Cost: one more file in the data directory. An old token that the agent has never seen counts as new.

A model tester upgraded an agent only after such a restore, and its first start counted the new token as seen. **That is open:** such an agent
needs a second token, and `the_first_start_after_an_upgrade_trusts_a_new_token` is expected to fail. The new token can differ from the one that
enrolled the node only in its secret, which 0.3.0 did not store.

A failed attempt counted a token in the file `token` as new, because 0.3.0 deletes that file once it has used it. Another model tester wrote the
enrollment token there again, as provisioning does, and the node trusted a retired authority. That is worse, so the change was reverted.
`a_token_is_new_only_once_and_only_after_a_recorded_start` covers tokens from every source again.

At first this needed one old address, because a token with only new ones could be another mesh's. Its controllers would reject the
node, and after a restore of their own would stop it for good. Now every new token adds its anchors. If it lists no known controller,
the node ignores rejections from addresses outside its list, until a controller that knows its key has sent a new description.
Remembering retired anchors instead would miss a node that was offline for an authority's whole life, and agents of 0.3.0.

Tests: `a_new_token_makes_a_node_trust_a_retired_authority_at_a_new_address` and
`the_token_of_another_restored_cluster_does_not_stop_an_enrolled_node`. The cost is one added field in `nodes.redb`. A node that such
a restore lacks keeps its lease, as it did while it could not connect. A revoked one [stops](new-token-ignores-revocation.md).
