# A revoked token finished a write, and read stale events

A model tester found it on release 0.3.0. It sent the head of `POST /v1/authority/rotate`, revoked the token, and sent the body.
A partitioned controller also answered that token's long poll.

**Cause.** The routes on controllers checked the token before they read the body. A long poll asked the majority only at its timeout.

**Fix.** `AdminRequest` reads the body first, and checks the token again once its audit entry is applied. Every long poll confirms its start
with a majority while it waits. That includes the wait for a change, which nobody had reported. It costs one read index for each poll.

**Tests.** `a_token_that_is_revoked_before_its_body_arrives_writes_on_no_route`,
`a_controller_without_a_majority_answers_no_long_poll_and_names_no_authority`.
