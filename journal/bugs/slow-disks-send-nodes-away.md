# On slow disks, a restarted fleet got no leases for minutes

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** With syncs of 2 s on all three controllers, 1,500 restarted nodes were not all `live` after 72 to 128 s, in four of five
runs on a busy machine. They were within seconds once the disks were fast. Syncs of 1 s did no harm.

**Cause.** A commit takes up to two syncs, and a controller sends its nodes away after 3.5 s without one. A node needs one connection to
last until its lease has committed. The tester also saw changes of leader, which were not traced.

**Failed attempt.** The limit became four times the log's write latency, if that was longer. All nodes were then `live` within 72 s in three
of four runs, against none of two without it. The fourth reached 1,080. That latency is also the maximum since the last vote, so after one
stall of its disk, a controller that lost its majority would keep its nodes far longer than `replica_timeout`. It was undone. A fix has to tell a
slow cluster from a slow or isolated member.

**Test.** `a_replica_with_steadily_slow_commits_keeps_its_nodes` is expected to fail.
