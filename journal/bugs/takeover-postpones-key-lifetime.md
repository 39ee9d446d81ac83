# A takeover postponed the rotation at `key_lifetime`

**Found by** a model developer, from the code. The [fresh keys of a takeover](takeover-shares-key.md) caused it.

**Symptom.** A key that was older than `key_lifetime` could still take its node back. A machine without hardware identifiers that crashed once in each
lifetime was never rotated, and its last 16 keys stayed valid.

**Cause.** A takeover restarted the age of the node's keys, although only a rotation ends the access of the displaced ones.

**Fix.** A takeover outside a rotation keeps the age.

**Test.** `key_lifetime_ends_the_access_of_a_displaced_key`, which failed without the fix.

**Cost.** After a takeover, `keys created` in `node show` is the time of the last rotation or the enrollment.
