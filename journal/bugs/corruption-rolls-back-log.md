# One flipped bit rolled the log back silently

**Found by.** A model tester, on real processes.

**Symptom.** After a crash and a flipped bit, a controller started without a complete revocation.

**Cause.** With one-phase commits, redb takes a bad checksum for an unfinished transaction. The earlier transaction has
another tail key, so the tail was ignored too.

**Fix.** Two-phase commits make that an error. The header bit that selects the current commit has no checksum, so an empty
commit follows each one.

**Test.** `damage_after_a_crash_rolls_back_no_write`.

**Cost.** Four fsyncs instead of one for each 256 KiB of log, or larger entry.

The last record of the tail had the same fault: see `damaged-last-log-record.md`.
