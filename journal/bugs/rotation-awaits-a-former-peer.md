# A rotation waited for a live node that could never confirm

**Found by** a model tester.

**Symptom.** A server missed the switch of a truck's key, and a rule change dropped their peering while the truck was offline. The rotation then waited for the live server.

**Cause.** A confirmation was awaited until both ends had acknowledged the drop, but a node confirms only the keys of its peers.

**Fix.** From state version 7, an end's acknowledgement of the drop stands for its confirmation. If the peering returns, that end gets the switched keys.

**Cost.** Two lookups for each dropped peering that a timer checks during a rotation.

**Test.** `a_rotation_needs_no_confirmation_from_a_node_that_has_dropped_the_owner`.
