# A `deny` test passed for lack of nodes

**Found by** a model tester, on release 0.3.0.

**Symptom.** A test for a tag that no node had passed against a rule for the mesh's whole range.

**Cause.** The assumed node had the address 0.0.0.0.

**Fix.** It gets a free address in the range, if possible outside the parts that rules name, as an enrolling node does. Without a
cluster, the range is the smallest network of at least a /16 that has the inventory's addresses.

**Tests.** `assumed_node_has_an_address_in_the_range` and `deny_test_of_an_unused_tag_fails_against_a_rule_for_the_whole_range`.

**Cost.** A policy with such a test is now refused.

## Rows without an address

**Found by** a model, which checked a tester's lead about an empty /17.

`policy check --inventory` still tested a row without an address at 0.0.0.0, so a `deny` test passed against a rule for the whole
range. Such a row now gets the same free address. If no row has an address, the range is guessed from the rules: it is the /16 of
the network whose size is nearest to that. The test is `inventory_row_without_an_address_is_tested_with_one_in_the_range`.

The lead itself showed no wrong answer on a cluster. A test cannot name a /17. A test of an unused tag passes against a rule for
one /17 of a /16, because no node enrolls into a part that a rule names, and fails against rules for both. Without a cluster, a
range smaller than a /16 cannot be told from a part of one.

## The guess was wrong for other ranges

With no address in the inventory, a `deny` test passed against a rule for a /24 that was the whole mesh, and an `accept` test passed
for a /16 that was only a part of it. A model tester reported the guess.

The tests now run for each network of the rules as the range, and for none, and a failure names the range that it assumed. That costs
up to 33 runs, and a policy with more networks needs an address. The test above required the guess, and now requires the failure.
