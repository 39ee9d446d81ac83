# One flipped bit rolled `nodes.redb` back silently

**Found by.** A model tester, on real processes.

**Symptom.** After a crash and a flipped bit, a node that starts offline reopened a flow whose removal it had acknowledged.

**Cause.** As in `corruption-rolls-back-log.md`.

**Fix.** Two-phase commits, each followed by an empty one before the write counts as durable, as in the log.

**Test.** `damage_after_a_crash_rolls_back_no_commit`, which loads the previous key without the second commit. A crash between the
two commits is covered by redb's own commit as it repairs the file, which
`damage_rolls_back_no_write_that_a_restart_found_between_its_two_commits` checks.

**Cost.** Four fsyncs for each group of writes instead of one.

**Failed attempts.** The first version made the empty commit after 100 ms without a write. A crash before it, together with a
flip of the bit that selects the commit, still went back by one acknowledged write.
