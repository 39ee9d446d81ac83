# `status` hid a hung disk and a failing snapshot

**Found by.** A model tester, on real processes.

**Symptom.** `remove` counted a voter whose writes hung, and the cluster then saved nothing. A full disk during a snapshot
was not shown.

**Cause.** Only a write of the log that returned an error counted, and a voter was current while it was under 200 entries
behind.

**Fix.** The status shows a write that is 5 s old and a failed snapshot, and the leader hands over for either. A removal or
promotion counts only controllers that store the leader's last entry.

**Test.** `a_voter_whose_disk_hangs_is_reported_and_permits_no_removal_or_retirement` and
`the_status_shows_a_snapshot_that_cannot_be_written`.

**Cost.** A removal waits up to 3 s for a slow controller.
