# A controller restored the `formation` file that an operator had deleted

**Found by** a full CI run, in which `a_replacement_that_needs_the_consent_of_the_operator_removes_nothing` failed once. Two more faults
of the same guard were found by reading it.

**Symptom.** `join --replace 2` needed no `--accept-old-images` just after both `formation` files were deleted. With 16 clusters at once,
the leader's file was back within a second in 6 of 96 runs.

**Cause.** After each change of the voters a controller checked that the file existed, and then replaced it by a rename, two fsyncs later.
A deletion in between was undone. The contents had not changed.

**Fix.** An existing file is opened without `O_CREAT`, and written in place only if its contents differ. The file is tested before the
membership is read, so an earlier membership cannot create it either.

| related fault | fix | test |
|---|---|---|
| A refused `join --accept-old-images` bound the disk again. The next `join` then needed no consent, and a reboot needed a confirmation | The leader validates the join first | `a_refused_join_leaves_a_settled_controller_settled` |
| `join --replace` checked the disk of the controller that answered. If only the remaining voter was settled, it removed and then refused | It asks the remaining voter, in a new field of the answer to a probe | `the_disk_of_the_remaining_voter_decides_whether_a_replacement_needs_consent` |

**Test.** `a_change_of_the_voters_does_not_replace_the_formation_file` fails on every run without the fix. The test that failed in CI is unchanged.
