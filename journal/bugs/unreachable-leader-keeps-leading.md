# A leader that nobody could dial kept leading

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** A firewall dropped packets to the leader's ports, and its outgoing connections worked. No write was saved and no lease renewed,
although the other two controllers were healthy. The clock kept running, so a deadline cut off the leader's nodes.

**Cause.** Appends use connections that the leader opens, and forwarded requests use those that followers open. Raft sees only the first kind.

**Fix.** A leader notices when a majority of the voters answers its appends, and has forwarded no request for 4 s. It asks each of them which
controllers it can dial, and hands over to one that reaches a majority but not the leader.

**Failed attempt.** The first version did not ask, and had one timer for all senders. A second model tester showed that followers which could not dial
each other either then had no leader for 23 s of every 27 s, and that one controller behind the same firewall prevented the handover.

**Tests.** `a_leader_that_no_follower_can_dial_hands_over` and `a_leader_stays_if_its_followers_cannot_dial_each_other_either`. Both failed with the
first version.

**Cost.** One new request between controllers. Release 0.3.0 cannot answer it, and so is never the successor. The successor cannot dial the old
leader, which therefore no longer counts toward the majority.
With 0.8 s for each fsync, a third model tester saw the election pause writes through the old leader for 11.2 s, against 4.1 s without a handover.

**A ring of firewalls.** That tester let three of five voters each admit only its predecessor, and the leadership cycled every 5 s. The leader checked whom the
successor can dial, but not who can dial it. It now asks every silent voter, and hands over only to one that more voters can dial than itself. That number rises
with each handover, so they end. `the_leadership_settles_in_a_ring_of_firewalls` was an expected failure before.
