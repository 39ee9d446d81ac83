# On slow disks, a restarted fleet got no leases for minutes

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** With syncs of 2 s on all three controllers, 1,500 restarted nodes were not all `live` after 72 to 128 s, in four of five
runs on a busy machine. They were within seconds once the disks were fast. Syncs of 1 s did no harm.

**Causes.** Three timeouts took a slow cluster for a failed member. A node needs one connection to last until its lease has committed.

1. A commit takes up to two writes, and a controller sent its nodes away after 3.5 s without one.
2. The leader closed a replication stream after 2 s without an answer, and so discarded the acknowledgement of the running sync.
3. A large write takes two syncs, and after 5 s counted as a hang. The leader handed over to an equally slow voter, whose election took 17 s.

**Failed attempts.** The limit became four times the log's write latency, if that was longer. All nodes were then `live` within 72 s in three
of four runs, against none of two without it. The fourth reached 1,080. That latency is also the maximum since the last vote, so after one
stall of its disk, a controller that lost its majority would keep its nodes far longer than `replica_timeout`. It was undone. A fix has to tell a
slow cluster from a slow or isolated member.

Restarting the timeout at each commit of an earlier entry failed too: a batch with no entry before it can still take 3.4 s.

**Fix.**

1. For 10 s, the timeout restarts after each second in which an entry stays uncommitted although the leader confirms its majority. A minority
   gets no confirmation, and the cluster commits without a single slow one, so both still send their nodes away after 3.5 s.
2. A follower whose kernel has acknowledged every byte gets 5 s more to answer, as a voter already did, unless the cluster commits later entries without it.
3. The limit for a hang grows by twice the recent writes' latency, to at most 10 s. Each write forgets a quarter of that latency.

| 1,500 restarted nodes, syncs of 0.4 to 3.6 s | runs in which all became `live` | dials |
|---|---|---|
| before | 3 of 7, after 16 to 64 s | 3,100 to 143,000 |
| timeout restarted by earlier entries | 3 of 6 | 3,100 to 136,000 |
| fixes 1 and 2 | 1 of 3 | 3,000 to 30,000 |
| **all three** | 6 of 6, after 16 to 48 s | 3,000 to 4,200 |

**Cost.** If the disks of a majority hang, nodes stay connected for up to 13.5 s instead of 3.5 s. The leader redials a paused follower that it needs after 7 s
instead of 2 s. A slow disk that then hangs keeps the leadership for up to 10 s instead of 5 s. Each second of a slow commit adds one request to the leader and its heartbeats.

**Tests.** `controllers_keep_their_nodes_although_every_disk_is_slow`, on real processes, and `a_large_write_to_a_steadily_slow_disk_is_no_hang`.
`a_replica_with_steadily_slow_commits_keeps_its_nodes` now gives the batcher the new input, and checks that the timeout is unchanged without it.

**Regression,** found by a model developer on real processes. The first version only required contact with the leader. A follower that was cut off together
with it kept its nodes for 13.7 s instead of 3.8 s. `a_controller_does_not_take_a_leader_without_a_majority_for_a_slow_one` covers that.
With that change, at a load average of 85, five of six fleets were `live` within 32 s. The sixth had reached 1,401 after 72 s, and was still growing.

**Second regression,** found by a model tester. Every follower got the 5 s at first. One whose disk hangs receives only 32 requests on each stream, so it
applied the log every 7 s instead of every 2 s, and sent its nodes away each time. `a_follower_whose_disk_hangs_keeps_applying_the_log` covers that.
