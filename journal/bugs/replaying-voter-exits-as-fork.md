# A voter that was catching up exited as a fork

**Found by.** A model tester, on real processes. The fix in `old-disk-of-sole-voter.md` caused it.

**Symptom.** A voter of three recovered from an old disk, and received a snapshot from a time when it had been the only voter. It
then wrote the file `forked`, and refused every start.

**Cause.** A membership that all voters of the log's last membership lack counted as proof of a fork. That holds only if the
controller's recovery relied on those voters.

**Fix.** After a recovery with later voters, only the comparison of the histories can cost a controller its state.

**Test.** `a_recovered_voter_keeps_its_state_while_it_replays_a_time_as_the_only_voter`.

**Cost.** One request for the history on each connection while such a voter catches up.

## Second fix

A model tester showed that the first case still failed while the two removed controllers were running. The test had been changed to
wait for their exit, which hid that. They answer the recovery with an outdated membership, so the snapshot with one voter counts as
proof of a rollback, and the entries received since the start counted as saved requests.

Once Raft has stopped, the controller now compares its log with the peer's history. If that contains the log, it writes no `forked`,
and restarts with the peer's state. Repeating the recovery instead was rejected: it would restart as the only voter, and could lead.

The test is `a_voter_whose_recovery_relied_on_removed_controllers_does_not_exit_as_a_fork`. The cost is one restart and one snapshot.
The comparison now [waits for a peer's state](fork-discards-saved-request.md#second-fix).
