# `retire-ca` claimed that nobody trusts the old authority

**Found by** a model tester.

**Symptom.** It printed "only the current authority is trusted", and a node that had been offline then followed a cluster that was restored with the retired one.

**Cause.** The claim rested on the controllers alone. Nodes acknowledge no description of the cluster.

**Fix.** From state version 7, a generation that changes nothing follows each description that drops an anchor, also in a replay, so its acknowledgement is a committed fact. `retire-ca` waits for the
live nodes and names the others. Nothing can tell an offline node, so it trusts the old key until it connects.

**Cost.** One generation for all nodes for each retirement. A node that goes offline before it has reported its write is named although it has stored the anchors.

**Test.** `a_node_is_named_until_it_has_acknowledged_the_retirement`.
