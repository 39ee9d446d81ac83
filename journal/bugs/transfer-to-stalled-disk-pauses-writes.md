# `transfer-leader` to a stalled disk paused all writes

**Found by.** A model tester, on real processes. The fix in `transfer-fails-on-slow-disks.md` caused it.

**Symptom.** Nothing was saved for 5 to 10 s. Before that fix, the pause was 0.7 s.

**Cause.** The leader paused its proposals first, and then waited 5 s for the successor to store the log.

**Fix.** The successor must store the present log before the pause starts. Both waits end with a refusal once the majority has
stored the log, and 1 s plus three of the leader's syncs have passed.

**Test.** `a_transfer_to_a_voter_whose_disk_hangs_does_not_pause_writes`.

**Cost.** A disk that stalls between the two waits still pauses writes for that time. A successor whose disk is over 1 s slower than
the leader's is refused.

A disk that stalls within milliseconds after the transfer has started can still cost 5 s. The other voters then defer to the successor's
campaign until it reports a hung disk, which is also how long a leader's hung disk costs. The tester's three trials had gaps of 0.2,
0.1 and 5.1 s, with the stall 0, 5 and 15 ms after the request.
