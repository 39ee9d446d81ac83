# `controller status` reported no leader while the majority had one

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** The first controller in the operator's file was partitioned. The status invited a restore, although writes were saved.

**Cause.** The client took the first answer.

**Fix.** After a status without a leader, the client asks every controller, and prefers one that reaches a leader. The warning names the
controller whose view it is.

**Test.** `the_status_has_the_leader_although_the_first_controller_reaches_none`.

**Cost.** Without a leader, the command takes up to 2 s longer.
