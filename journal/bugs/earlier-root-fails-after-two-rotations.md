# An earlier root failed after two rotations

**Found by.** A model tester, on real processes.

**Symptom.** Operators and offline nodes were locked out once the second root had expired. `rotate-ca --lifetime 1s` locked
everyone out.

**Cause.** A cross-certificate expired with its root, although it stays in the chain. Automatic rotations inherited the
lifetime, and used up the six in seconds.

**Fix.** Cross-certificates do not expire; the leaf still does. An automatic rotation lasts at least 30 days.

**Test.** `first_root_verifies_the_sixth_successor_until_that_one_expires` and
`an_authority_with_a_short_lifetime_is_renewed_for_a_month`.

**Cost.** A client with an earlier root trusts the keys between it and the current one until it is refreshed.

**Limits and rejected ideas.** Cross-certificates of 0.3.0 keep their expiry, since the keys that signed them are gone.
