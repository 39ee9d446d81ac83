# A node that enrolled during a renumber got a quarantined or named address

**Found by** a model tester.

**Symptom.** The new node had the old address of a removed node, or one in a subnet that a rule named, which got the abort
refused.

**Cause.** The old address was checked only for an owner. The quarantine applied to the old range alone, and the translated
rules to the new range alone.

**Fix.** From state version 5 a renumber carries the quarantine into the new range. The old address avoids quarantined
addresses, and the subnets that an abort would restore.

**Tests.** `a_quarantine_holds_during_and_after_a_renumber`,
`a_node_that_enrolls_in_a_renumber_gets_no_old_address_that_a_rule_named` in `ceview-rollout`.

**Cost.** The quarantine has up to twice its entries during a renumber.
