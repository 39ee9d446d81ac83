# The log was corrupt on disk after one failed fsync

**Found by.** A model tester, on real processes.

**Symptom.** Controllers on a thin volume recovered from a full pool and saved changes, and then refused to start after a
reboot.

**Cause.** Linux marks pages clean when an fsync fails. Reopening the file let redb's one-phase recovery adopt the failed
transaction from the page cache.

**Fix.** Every transaction of the log and of `nodes.redb` commits in two phases.

**Test.** `a_write_that_is_repeated_after_a_failed_fsync_is_on_the_disk`.

**Cost.** One more fsync for each transaction, and none for a record in the tail.
