# The command line of 0.3.0 joined a cluster whose state it cannot read

**Found by.** A model tester, with the binary of 0.3.0.

**Symptom.** After the upgrade to mesh state 5, its `controller join` exited with status 0. `controller run` then refused the
directory, and the cluster kept an unreachable member. Its `controller backup` exited with status 1.

**Cause.** `join` copies the state without decoding it, and the request did not say what the new controller reads.

**Fix.** The request has `max_mesh_version`, which 0.3.0 neither sends nor reads. A controller refuses a join below the state's
version. `backup` stays as it is: it names both versions, and keeps the earlier file. The changelog has the step for both.

**Test.** `a_join_of_release_0_3_0_is_refused_once_it_cannot_read_the_mesh_state`.

**Cost.** A program that adds controllers through the API must send the field.

**Limits.** `join --replace` of 0.3.0 has removed the lost controller before it is refused, as after any failed join: that request
equals `controller remove`. A join that is accepted at the moment of the state's upgrade still needs the new binary to run.
