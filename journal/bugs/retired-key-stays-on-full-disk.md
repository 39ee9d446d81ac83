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

**The keys that 0.3.0 dropped** have no digests, and stayed until a copy fitted. The key chain of each current pair names their public
identity keys, and the secrets follow that key in an encoded pair. The agent now searches for those keys, checks that the seed behind one
derives it, and zeroes every copy of both secrets. `key_dropped_without_a_digest_is_overwritten_if_the_file_cannot_be_copied` failed without that.
Its pairs had arbitrary public keys and no chain, and now have real ones.

That search repeats each minute while no copy fits. A chain of 0.3.0 has 16 links, so it misses a key from before 16 rotations on a full disk.
