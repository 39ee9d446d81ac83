# The rollback of an offline pair's first rule held the queue

**Found by** a model tester, on release 0.5.0 (bug 15).

**Symptom.** A rule related two offline nodes for the first time, and was rolled back. The queue then waited for their leases, although neither had the rule.

**Cause.** The change set barriers only for the peerings that existed. The peering pass made theirs a moment later.

**Fix.** The pass sets a barrier with an empty limit for each new pair of offline nodes, before it publishes the peering (`Behavior::UnpeeredBarriers`).
A barrier for every offline node at each change would cover it too, but would make every truck need a majority to reconnect.

**Cost.** Those nodes need one more commit to reconnect, and the pairs count against the 200,000 that have a barrier. It is off during an adoption.

**Test.** `the_first_rule_of_an_offline_pair_holds_nothing_unless_an_end_has_returned`.
