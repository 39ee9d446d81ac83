# After a restore, an expired grant is listed as `ending`

**Symptom.** A grant is active in the backup, and expires before the restore. The restored cluster ends it at once, by the leader's wall clock. It then lists it as
`ending` for the time that it had left in the backup, or until the restore is confirmed and the nodes have resynced.

**Cause.** `ending` means that a pair may still use the grant. Nodes count it down by their own clocks, and the controllers bound that by the replicated clock, which
continues where the backup stood.

**No fix is possible** while wall clocks may step, as the guarantees allow. Take two runs with the same backup and two nodes that do not reach the new cluster:

| run | the nodes | the right state |
|---|---|---|
| The restore is 2 min later, on a correct clock | have ended a grant of 1 min | `expired` |
| The restore follows at once, on a clock that is 2 min ahead | still use it | `ending` |

The controllers apply the same entries in both. Trusting the wall clock would list the second as `expired`, and so claim the end of access that is still open.
`ending` errs on the safe side.

**Tests.** `a_grant_stays_ending_after_a_restore_whose_wall_clock_is_ahead` and `a_grant_that_expired_after_the_backup_is_not_ending` share those entries. The second is
expected to fail.
