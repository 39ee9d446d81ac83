# Requests outside a token's scope blocked every write

A model tester found it on release 0.3.0. Four policies with 240,000 copies of one literal, from a token that may only rotate keys,
kept its own revocation waiting for over 15 s during a renumber.

**Cause.** There were three. The scope was checked after the preparation. Each copy of the literal was translated by a pass over the plan.
A revocation waited for the same four permits.

**Fix.** A route's scope is checked before any work, a rewrite translates each distinct literal once, and revocations need no permit.

**Tests.** `a_request_outside_the_scope_of_its_token_is_refused_before_it_is_prepared`, `a_repeated_literal_is_translated_once`. The permit
has no test of its own.
