# `restore` rewrote its source

**Found by.** A model tester, on real processes.

**Symptom.** Even without `--accept-loss` it changed `log.redb`, and it failed on a read-only disk.

**Cause.** It opened the log as `run` does, which repairs the file and merges the tail.

**Fix.** It tests the lock, and works on a copy in memory.

**Test.** `a_restore_changes_no_file_of_its_source_and_ranks_the_restored_cluster_higher`.

**Cost.** Memory for one copy of the file.
