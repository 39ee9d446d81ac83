# A rollback gave a rule to the later owner of a name

**Found by** a model tester, on release 0.3.0.

**Symptom.** After two renames, a rollback was accepted although its rule now selected another node.

**Cause.** Only the rules that the rollback added were checked, and the current policy had the same rule.

**Fix.** Names and single addresses are checked in all of its rules. A CIDR whose rule is in force stays exempt, because new nodes join
subnets every day and gain nothing from the rollback.

**Test.** `rollback_is_refused_if_a_name_has_a_new_owner_although_its_rule_is_in_force`.

**Cost.** More rollbacks are refused, each with the command that prints the text.
