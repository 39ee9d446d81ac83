# A voter that lacked a promotion discarded its state when the leader failed

**Found by.** A model tester, on real processes. The fix for old disks caused it.

**Symptom.** A third voter was promoted, the follower had not received that entry, and the leader was killed. The follower
restarted with the new voter's state, and its recovery then waited for the dead leader. Two of three voters saved nothing.

**Cause.** Only the other old voter could rule out a fork, and no answer counted as evidence of one.

**First fix.** The follower compared the end of its log with the new voter's. It still discarded its state if the new voter had
compacted that entry, or if the follower had received no command since its own restart. It also trusted an old voter's answer
unless that voter had the file `discarded.backup`, which stays for ever.

**Fix.** That mixed two questions, which now have separate evidence and separate consequences.

- Has the log forked? Snapshots keep a history of the log: which process proposed each run of commands, and the memberships. The
  follower compares its own with the peer's. Only a fork, or a membership that all its voters lack, costs its state.
- Can it have forgotten a vote? Not if the cluster grew while this process ran: after a command that it received, or under a leader
  whose process it had seen before the growth. Otherwise it repeats its recovery with the later voters, and keeps its log.

No report mentions `discarded.backup` any more.

**Test.** The tests of a voter that lacks a promotion in `old_disks.rs`, and those of `log_history.rs` and `rollback.rs`.
`a_forked_voter_discards_its_log_although_the_other_voter_is_unreachable` covers a real fork.

**Cost.** Up to 1,024 segments of about 20 bytes in each snapshot, and one more peer request.

**Rejected ideas.** Trusting a process that has never stopped: it can follow a fork, if the other voter returns on an old disk.
Promoting through a joint membership, which both old voters must store: the promoted learner can still lack the entry.

**What remains.** A controller whose last command precedes the peer's history, by some 500 elections or because 0.3.0 wrote that
snapshot, cannot verify its log. It takes the peer's state, which has every entry that was committed before the missing membership.
Its log lacks that membership, so it has acknowledged no later entry, and the restart recovers its vote (R20). This costs a
restart and no saved change of the cluster, so it is no known issue. If it has a request that the peer's history and audit log cannot show,
it exits instead, and leaves the decision to the operator.
