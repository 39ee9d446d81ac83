# Three side effects of the fixes for disks

**Found by.** A model tester, on real processes.

**Symptom.** A failover took 14 s after a stall of the disks had ended. The command line of 0.3.0 refused a refreshed
operator file. After a restore, an agent with a lost token retried for ever.

**Cause.** The pause between campaigns used old writes, and outlasted a successful election. The stamp was a new key. A token
names no cluster.

**Fix.** The pause uses only writes since the vote, and ends with the new leader's first entry. The stamp is a comment. A
restored cluster refuses an unknown token for good.

**Test.** `a_stall_of_the_disks_that_has_ended_delays_no_election` and
`a_restored_cluster_refuses_a_token_of_the_lost_history_for_good`.

**Cost.** The first disk of a restored cluster also refuses a later token for good.
