# Peers switched to the key of a replaced instance

**Found by** seed 20005297 of the simulation.

**Symptom.** Two copies of a node resynced within 125 ms, during a rotation. A peer then switched to a key that the admitted copy did not have, until that copy had resynced again.

**Cause.** The first copy's session was admitted before the second resync committed. Its `OnlineSince` and its `OfferKeys` committed afterwards, and both counted.

**Fix.** From state version 6, a resync counts as an admission, so an earlier session no longer connects the node. An offer counts only from the replica that has
the node. A node repeats its offer after each `Welcome`.

**Test.** `late_reports_of_a_replaced_instance_give_its_node_no_keys`, which fails without the fix.
