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

**Cross-certificates of 0.3.0.** One keeps its expiry, and locked out a client that knew only the root before it. No controller can repair
that, because the rotation erased the key that signed it. If a chain has expired and its leaf has not, the client now repeats the
library's whole path validation as of 1970, when every certificate of an authority starts. That equals a cross-certificate without an
expiry. The test is `first_root_outlasts_a_cross_certificate_of_the_previous_release`.

The fix is in the client, so a locked-out agent of 0.3.0 returns once it is upgraded. A controller still applies the expiry to peers that
dial it, so one that has been off for that whole time needs `join --replace`.
