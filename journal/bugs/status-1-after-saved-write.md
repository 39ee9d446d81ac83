# Commands reported no change after a change

A model tester found it on release 0.3.0. The cases were `confirm-down` of several nodes, a full stdout, a failed `--write-config` or `join`,
and a repeated creation of a token.

**Cause.** Any error that a command did not classify had status 1, also after its write.

**Fix.** The client records that a write was saved. After that, such an error has status 3, and every error says that a write was saved.
`--write-config` tries its path first.

`confirm-down` sent one request for each node. A first fix gave a partial result status 3, which weakened the promise. It is now one
log entry, which needs state version 5.

A token's generated secret was random, so a retry could not return it. It is now a keyed hash of the request's key and the caller's token, under
the authority's private key. The token alone was rejected as the key: whoever found a revoked one could derive the tokens that it had created.
A retry after a change of the authority gets 504.

**Tests.** `a_write_whose_result_cannot_be_printed_does_not_exit_as_refused`, `confirm_down_confirms_no_node_if_one_returns_during_its_wait`,
`an_idempotency_key_repeats_its_outcome_and_a_final_refusal_sticks`.
