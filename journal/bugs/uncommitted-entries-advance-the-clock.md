# Time in which nothing could commit counted against a deadline

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** Both followers' disks hung for 35 s, while a client repeated a write each second. When they returned, a rotation at once cut off a node
that could not have reported meanwhile.

**Cause.** The followers still answered heartbeats, so the leader stamped and appended each attempt. Each later advanced the replicated clock by 1 s.

**Fix.** The time in the leader's stamps stops after 1 s without a newly applied entry. Merely capping the stamp would let the clock catch up later,
which could end a lease early. `apply` is unchanged.

**Tests.** `proposals_that_do_not_commit_gain_one_second_in_total`, and `writes_that_wait_for_a_hung_disk_do_not_advance_the_replicated_clock`
on real processes.

**Cost.** While commits take over 1 s, deadlines and the controllers' view of leases run slower than before.
