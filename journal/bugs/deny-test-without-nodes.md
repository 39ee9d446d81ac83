# A `deny` test passed for lack of nodes

**Found by** a model tester, on release 0.3.0.

**Symptom.** A test for a tag that no node had passed against a rule for the mesh's whole range.

**Cause.** The assumed node had the address 0.0.0.0.

**Fix.** It gets a free address in the range, if possible outside the parts that rules name, as an enrolling node does. Without a
cluster, the range is the smallest network of at least a /16 that has the inventory's addresses.

**Tests.** `assumed_node_has_an_address_in_the_range` and `deny_test_of_an_unused_tag_fails_against_a_rule_for_the_whole_range`.

**Cost.** A policy with such a test is now refused.
