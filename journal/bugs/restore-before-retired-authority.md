# A new token did not bring a node back to a restored authority

A model tester restored a backup from before `rotate-ca` and `retire-ca`. An enrolled node trusted only the lost authority, and a
new token did not help, because an enrolled node took only a token's addresses.

The node now adds a token's anchors if it has none of them and the token lists one of its controllers. The next controller
replaces the list. Trusting every token would undo `retire-ca` wherever the enrollment token stays in `agent.env`. A token has no
date, and 0.3.0 refuses one with a further field. So the file `seen-tokens` has a hash of each token that the agent has started
with, and only the first start with a token counts.

Test: `only_a_new_token_makes_a_node_trust_a_retired_authority_again`.

Cost: one more file in the data directory. The start that creates it counts its token as seen, so an agent that is upgraded only
after such a restore needs a second token. An old token that the agent has never seen counts as new.

Open: if the restore also has only new addresses, the node cannot tell its token from that of another cluster, and must be replaced. The test
`a_new_token_makes_a_node_trust_a_retired_authority_at_a_new_address` is expected to fail.
