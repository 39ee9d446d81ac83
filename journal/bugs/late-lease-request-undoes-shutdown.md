# A late request for a lease undid a clean shutdown

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** An agent started while its controller was cut off for 3 s, and got its lease from another. After its SIGTERM the lease remained, or
came back, so a peer's revocation waited 24 h to be `complete`. A node that had become unreachable instead read `live` for 1 to 2 s.

**Cause.** The first controller committed the node's request after the partition. That granted a lease with a new epoch, which no session delivered,
and a release counts only for the newest epoch. If the node had already stopped, the late `OnlineSince` also connected it again.

**Fix.** From state version 5, only the replica that serves a node can request its lease. An admission that is older than the node's newest
connects it no more when it is offline than when it has moved. Both cases end the session, so a running node asks again.

**Test.** `a_late_lease_request_does_not_undo_a_clean_shutdown`, which failed without the fix.

**Cost.** An offline node redials once if its replica has not yet applied the time of its previous admission.
