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

**Open.** A cross-certificate of 0.3.0 keeps its expiry, and a client that knows only the root before it is then locked out. No
controller can repair that, because the rotation erased the key that signed it. A client could ignore the expiry of intermediates, but
a node that has stayed away since that rotation normally still runs 0.3.0, and an operator's file is repaired by `refresh-config`. That
gain did not justify replacing the library's path validation. `first_root_outlasts_a_cross_certificate_of_the_previous_release` is
expected to fail.
