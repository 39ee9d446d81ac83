# `transfer-leader` left a cluster with slow disks without a leader

**Found by.** A model developer, on real processes, while testing `slow-disks-elect-no-leader.md`.

**Symptom.** With syncs of 0.6 to 2 s, the command failed after 30 s, and nothing was saved meanwhile.

**Cause.** openraft's successor waits 300 ms for its log to be on disk, and then ignores the transfer. The last tick was never
stored by then. A transfer also ends the leader's lease, so the other voters campaigned before the successor had stored its vote,
and the highest ID won. The command then started the next transfer.

**Fix.** The leader pauses its proposals until the successor has stored every entry, and refuses after 5 s. The other voters start
no campaign while the successor answers with a later term and a working disk. The pause alone moved the leadership in 2 of 7
transfers. With both, 9 of 9 moved: in 7 s at 0.6 s for each sync, and in 20 to 22 s at 2 s.

**Test.** `the_leadership_moves_to_a_voter_although_every_disk_is_slow`.

**Cost.** If a successor dies during a transfer, the next election starts up to 1 s later. An automatic handover does not pause:
any voter will do there, and an ordinary election is faster than a slow successor.

**A lead that did not repeat.** A leader was once seen to exit after a long pause. A controller with three voters never judges its
own disk, and one with fewer needs a committed membership that it lacks. 280 pauses of 1.5 to 40 s under load, with two and three
voters and a snapshot every 20 entries or the default, ended no process.
