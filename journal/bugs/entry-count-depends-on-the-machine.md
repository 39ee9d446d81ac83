# A test's count of log entries depended on the machine's speed

**Found by** CI.

**Symptom.** `counts_for_each_node_stay_within_their_limits` failed with 49 entries in a renumber of 231 ms, against a limit of 46.6. With three copies on six busy cores, nine runs reached 95% of the limit in the
renumber, 94% in the rotation and 98% in the enrollment.

**Cause.** The test was wrong. It allowed 50 entries for each second, but each of the three controllers sends a batch every 10 ms while reports arrive. A slower machine spreads the same reports over more batches.

**Fix.** `log_entries_of_each_operation_stay_within_their_limits` counts the entries of the same 924 nodes in virtual time, with the production batcher and state machine. Its limits are 18, 65 and 33 for a rule
change, a rotation and a renumber, where the old ones were 25, 90 and 35 plus the allowance for time. The real test keeps all its limits for a phase that takes its usual time, as measured in 14 runs. Only the time beyond that allows 300 entries a second.

My first version allowed that rate for the whole phase. The model tester who checked it found it weaker, because the simulation lacks the entries that only the real controller proposes.

A longer interval between batches would also have passed, but it delays `enforced`.
