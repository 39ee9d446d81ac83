# A voter that lacked a promotion discarded its state when the leader failed

**Found by.** A model tester, on real processes. The fix for old disks caused it.

**Symptom.** A third voter was promoted, the follower had not received that entry, and the leader was killed. The follower
restarted with the new voter's state, and its recovery then waited for the dead leader. Two of three voters saved nothing.

**Cause.** Only the other old voter could rule out a fork, and no answer counted as evidence of one.

**Fix.** The follower compares the end of its log with the new voter's, back to the last command, whose stamp identifies the
process that proposed it. If they match, and that command is from after its own recovery, the cluster grew on top of this log
while this process ran. It then keeps its state. If the comparison gets no answer, it closes the connection and decides nothing.

**Test.** `a_voter_that_lacks_a_promotion_forms_a_majority_with_the_new_voter` failed before the fix.
`a_forked_voter_discards_its_log_although_the_other_voter_is_unreachable` covers a real fork.

**Cost.** One more peer request, `ReadEntry`.

**Rejected idea.** Trusting a process that has never stopped. It can follow a fork, if the other voter returns on an old disk.

**What remains.** Without the other old voter, the follower still discards its state if the new voter has compacted that entry
(`a_voter_that_lacks_a_compacted_promotion_forms_a_majority_with_the_new_voter`, which is expected to fail), or if the follower
has received no new command since its own restart.
