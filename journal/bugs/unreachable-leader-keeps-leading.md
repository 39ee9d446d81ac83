# A leader that nobody could dial kept leading

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** A firewall dropped packets to the leader's ports, and its outgoing connections worked. No write was saved and no lease renewed,
although the other two controllers were healthy. The clock kept running, so a deadline cut off the leader's nodes.

**Cause.** Appends use connections that the leader opens, and forwarded requests use those that followers open. Raft sees only the first kind.

**Fix.** A leader hands over once no forwarded request has been in progress for 4 s. Its current followers must have been a majority without it
throughout, because a successor could not dial it for its vote.

**Test.** `a_leader_that_no_follower_can_dial_hands_over`, which failed without the fix.

**Cost.** The leadership also moves if a saturated link delays every follower's requests for 4 s.
