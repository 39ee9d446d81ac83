# Slow disks kept elections from finishing

**Found by.** A model tester, on real processes.

**Symptom.** With syncs of up to 2 s, two voters had no stable leader for a minute. In one run each on such disks, a restart
took until term 19 with two voters, and 27 with three.

**Cause.** An election stores the vote twice on each end, and the next campaign started before that was over.

**Fix.** After a vote, a controller with a slow disk does not campaign for four times its recent write latency and three
election timeouts. A candidate accepts a later answer. Both runs then ended in term 3.

**Test.** `two_voters_with_slow_disks_elect_a_leader`.

**Cost.** On a disk slower than 300 ms, a failed election is repeated 4 to 23 s later. With such disks the extra fsyncs of
the log also show: at 0.5 s each, the first save after a restart took 16 s instead of 6 s.

**Limits and rejected ideas.** The first test paused the log's thread with ptrace, and the second restarted with syncs of 1
s. Both passed without the fix. A third used `transfer-leader`, which needed 43 to 103 s for the whole test at 2.1 s for each
sync. That led to [a bug of the transfer](transfer-fails-on-slow-disks.md). Since its fix, the delay does not occur: 24 of 24 transfers among three voters with syncs
of 2.1 s took 17 to 28 s, or 8 to 13 syncs, on a loaded machine.
