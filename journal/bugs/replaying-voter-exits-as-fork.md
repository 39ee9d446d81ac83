# A voter that was catching up exited as a fork

**Found by.** A model tester, on real processes. The fix in `old-disk-of-sole-voter.md` caused it.

**Symptom.** A voter of three recovered from an old disk, and received a snapshot from a time when it had been the only voter. It
then wrote the file `forked`, and refused every start.

**Cause.** A membership that all voters of the log's last membership lack counted as proof of a fork. That holds only if the
controller's recovery relied on those voters.

**Fix.** After a recovery with later voters, only the comparison of the histories can cost a controller its state.

**Test.** `a_recovered_voter_keeps_its_state_while_it_replays_a_time_as_the_only_voter`.

**Cost.** One request for the history on each connection while such a voter catches up.
