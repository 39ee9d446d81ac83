# The advice for choosing a source picked the older one

**Found by.** A model tester, on real processes.

**Symptom.** After one restore, the backup from before it had the higher term and index.

**Cause.** A restore starts a new log, and the command printed no recovery epoch.

**Fix.** It prints the epoch, which each restore raises, and sources rank by epoch, term and index.

**Test.** `a_restore_changes_no_file_of_its_source_and_ranks_the_restored_cluster_higher`.

**Cost.** The description has one more number.

**Limits and rejected ideas.** Continuing the term would not do: the lost history can have reached any term.
