# A data directory that was moved after a crash was refused, and then cut off

**Found by** a model tester, once, under load. A model developer reproduced it on real processes.

**Symptom.** An agent was killed and started at once on a copy of its directory, during a rotation with a deadline of 3 s. It was refused as a duplicate for
10 to 14 s in three of three runs, and cut off in two. It then resynced by itself. After SIGTERM it forwarded within 0.1 s. In the tester's run,
every controller restarted meanwhile, and the refusal lasted 17 s.

**Cause.** A node whose connection closes counts as connected for another 10 s, or until `replica_timeout` if its controller fails. The default `grace` is
10 s too, and runs meanwhile, because the original owes an acknowledgement.

**Not fixed,** and no attempt was built. A killed agent looks like one that is moving to another controller. Admitting a copy as soon as the connection closes
would let a duplicate displace a running original at each reconnect. Restarting `grace` at a refusal would let a duplicate postpone the deadline of an
original that does not acknowledge.

**Test.** The expected failure is `a_directory_that_is_moved_after_a_crash_is_not_cut_off`. It also checks that the node returns.
