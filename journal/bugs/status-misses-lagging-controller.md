# `controller status` can miss a controller that still runs 0.3.0

**Found by** a model tester. If the operator file's first controller has not been upgraded, the status is healthy and has no warning. **Open.**

**Cause.** The client takes the first answer, and 0.3.0 knows of no later state version.

**Not attempted.** The client could ask every controller and prefer an upgraded one. The only field that tells the releases apart,
`membership`, is optional in this release too.

**Test.** `status_names_a_lagging_first_controller`, expected to fail.

**Fixed.** The status now has `state_version`. If it is missing, the command warns that the controller runs an earlier release, and
`finalize-upgrade` asks the others (`status_and_finalizing_name_a_lagging_first_controller`, `../frozen-state-machine.md`).
