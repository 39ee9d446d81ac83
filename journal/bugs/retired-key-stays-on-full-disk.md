# A retired key stayed on a nearly full disk

**Found by.** A model tester, on real processes.

**Symptom.** A rotation was complete, with no error, and `nodes.redb` had the old key.

**Cause.** Erasing copies the file, and a failure was only logged.

**Fix.** Without a copy, the agent zeroes the dropped secrets in place. If that fails too, its writes report the error.

**Test.** `dropped_key_is_overwritten_if_the_file_cannot_be_copied`.

**Cost.** Dropped keys stay in memory until they are erased.

**Limits and rejected ideas.** After a crash between the commit and the erasure the key is unknown, and stays until a copy
fits.
