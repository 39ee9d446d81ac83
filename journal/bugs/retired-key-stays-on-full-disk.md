# A retired key stayed on a nearly full disk

**Found by.** A model tester, on real processes.

**Symptom.** A rotation was complete, with no error, and `nodes.redb` had the old key.

**Cause.** Erasing copies the file, and a failure was only logged.

**Fix.** Without a copy, the agent zeroes the dropped secrets in place. If that fails too, its writes report the error. The commit
that drops a key stores the digests of its secrets, by which any later process finds them.

**Test.** `dropped_key_is_overwritten_if_the_file_cannot_be_copied` and
`dropped_key_is_overwritten_after_a_crash_if_the_file_cannot_be_copied`.

**Cost.** The table `dropped_secrets`, with 64 bytes for each key until its erasure. The search hashes every nonzero 32-byte window of
the file, and delays writes meanwhile. It runs only if no copy fits.

**Failed attempts.** The first fix kept the dropped keys in memory. After a crash between the commit and the erasure they were
unknown, and stayed unreported until a copy fitted.

**Limits.** Release 0.3.0 stored no digests, so a key that it dropped stays until a copy fits. Its bytes cannot be told from
other data without them, and redb does not list its free pages.
`key_dropped_without_a_digest_is_overwritten_if_the_file_cannot_be_copied` is expected to fail.
