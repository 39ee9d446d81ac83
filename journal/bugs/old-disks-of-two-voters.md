# Two old disks of five formed their own cluster

**Found by.** A model tester, on real processes.

**Symptom.** With disks from when the cluster had two voters, and no partition, a linearizable read lacked a saved change.

**Cause.** Each awaited only the other, and did not listen for later controllers.

**Fix.** The evidence of `old-disk-of-sole-voter.md` applies to two voters too, and so does the listening period. A
controller also refuses the Raft messages of a peer whose greeting shows such a disk.

**Test.** `forked_controllers_refuse_a_current_operator_and_rejoin_without_their_logs`.

**Cost.** A voter of two restarts 1.8 s later.
