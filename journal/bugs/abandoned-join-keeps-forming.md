# An abandoned join kept a sole voter forming

**Found by** a model tester.

**Symptom.** A second controller joined and never started. The first then waited for a confirmation after every reboot.

**Cause.** A cluster must not settle while a promotion can still commit, and the learner stayed pending.

**Fix.** After `formation_period`, the leader of one or two voters removes each pending learner that does not answer. The cluster settles one period later, as after any removal.
Keeping it as a learner without a vote lost, because it could start later and look like a member that adds fault tolerance.

**Cost.** A controller that starts over an hour after its `join` to such a cluster has to join again.

**Test.** `a_sole_voter_settles_after_an_abandoned_join`, which was expected to fail.
