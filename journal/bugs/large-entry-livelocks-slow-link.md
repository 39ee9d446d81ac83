# A large entry never crossed a slow link

**Found by.** A model tester, on real processes.

**Symptom.** At 1 Mbit/s, a follower had not applied an import of 40,000 rows after 75 s.

**Cause.** The timeout assumed 2 Mbit/s, and each retry started the entry again. Snapshot chunks had the same timeout.

**Fix.** Entries and chunks time out only while the kernel's byte counters stand still.

**Test.** `a_large_entry_is_saved_over_a_slow_link`.

**Cost.** One system call for each 250 ms of waiting.
