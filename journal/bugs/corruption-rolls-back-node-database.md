# One flipped bit rolled `nodes.redb` back silently

**Found by.** A model tester, on real processes.

**Symptom.** After a crash and a flipped bit, a node that starts offline reopened a flow whose removal it had acknowledged.

**Cause.** As in `corruption-rolls-back-log.md`.

**Fix.** Two-phase commits, and an empty commit after 100 ms without a write.

**Test.** `damage_after_a_crash_rolls_back_no_commit`.

**Cost.** Two fsyncs before an acknowledgement instead of one, and two more after a burst.

**Limits and rejected ideas.** A crash before the empty commit, together with a flip of the one selecting bit, still goes
back one commit.
