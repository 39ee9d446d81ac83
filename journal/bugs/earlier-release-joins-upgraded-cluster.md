# The command line of 0.3.0 joined a cluster whose state it cannot read

**Found by.** A model tester, with the binary of 0.3.0.

**Symptom.** After the upgrade to mesh state 5, its `controller join` exited with status 0. `controller run` then refused the
directory, and the cluster kept an unreachable member. Its `controller backup` exited with status 1.

**Cause.** `join` copies the state without decoding it, and the request did not say what the new controller reads.

**Fix.** The request has `max_mesh_version`, which 0.3.0 neither sends nor reads. A controller refuses a join below the state's
version. `backup` stays as it is: it names both versions, and keeps the earlier file. The changelog has the step for both.

**Test.** `a_join_of_release_0_3_0_is_refused_once_it_cannot_read_the_mesh_state`.

**Cost.** A program that adds controllers through the API must send the field.

**Limits.** A join that is accepted at the moment of the state's upgrade still needs the new binary to run.

## The removal before a refused join

`join --replace` removed the old controller, and then exited with status 1: always with 0.3.0, and with any release if another member
had the peer address. A model developer reproduced both on real processes.

The removal now carries the join, and is refused if that would be. The request of 0.3.0 equals its `controller remove`, so at state
version 5 both are refused. They have the body `null`, which no later release sends. If the join still fails, as after a lost majority,
the status is 3.

The tests are `a_replacement_by_release_0_3_0_removes_no_controller_once_its_join_is_refused` and
`a_refused_replacement_removes_no_controller_and_can_be_repeated`. The second replaces one that asserted the removal.
The cost is that `controller remove` needs an upgraded command line, as `join` and `backup` do.

A model tester showed that a controller of 0.3.0 ignores the join in the removal. The command line therefore checks the peer address itself,
which costs one status request. The second test asserts that no removal is requested.
