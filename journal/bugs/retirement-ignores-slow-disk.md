# `retire-ca` locked out a follower with a slow disk

**Found by.** A model tester, on real processes.

**Symptom.** After a power loss that follower had the retired authority, and the cluster saved nothing.

**Cause.** A controller reported a new authority once it had applied it in memory. A restart applies only entries whose
commit is on disk.

**Fix.** A controller syncs its log and commit index before it uses a new authority.

**Test.** `a_voter_whose_disk_hangs_is_reported_and_permits_no_removal_or_retirement`.

**Cost.** One fsync for each rotation.
