# The checker reported a retirement that had not been early

**Found by** a model tester, with a node that had an update between two partitions and then missed a rotation.

**Symptom.** `beacon-0 retired its key before archive-0 had the new one`, although that peer had it.

**Cause.** Any update between two outages counted as a return, so only the second could have cut the node off. The node had not renewed its lease, and the switch was dated too late.

**Fix.** An update is no return if the running node then stops forwarding before a renewed lease could end. Every other history is judged as before.

**Test.** `update_between_two_partitions_is_no_return_if_the_lease_from_before_them_expires`, whose second case must still fail P4.
