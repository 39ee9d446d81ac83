# An aborted renumber widened a rule, or gave it to another node

**Found by** a model tester.

**Symptom.** A rule for 10.10.0.0/24 covered the whole /16 after an aborted renumber to a /24. The abort of a move gave the
rule of a removed node to a node that was imported at its old address.

**Cause.** The translation mapped a part of the range and the whole range to one literal, so it had no inverse. A plan also
kept the move of a removed node, whose addresses were free again.

**Fix.** Every translation refuses to turn a part of the range into all of it: in a renumber, an abort, a rollback and a
policy that is saved meanwhile. From state version 5, an open move keeps both addresses of a removed node, and an abort
refuses to rewrite the address of one node to that of another.

**Tests.** `no_translation_turns_a_part_of_the_range_into_all_of_it`, `an_open_move_keeps_both_addresses_of_a_removed_node`,
`an_abort_gives_no_rule_to_a_node_that_took_an_address_before_the_upgrade` in `ceview-rollout`.

**Cost.** A renumber into a range of the size of a subnet that a rule names needs a policy edit first.
