# A snapshot that overtook a truncation stopped every start

**Found by.** A model tester, on real processes.

**Symptom.** A former leader exited at each start after a power loss.

**Cause.** The log and the snapshot are written by different threads, so the log kept entries that conflict with the
snapshot.

**Fix.** Opening the directory empties a log that lacks the snapshot's last entry. This also repairs directories that 0.3.0
left so.

**Test.** `entries_that_a_stored_snapshot_has_overtaken_are_discarded`.

**Cost.** None.
