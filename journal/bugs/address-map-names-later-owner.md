# `change address-map` named the wrong node after later moves

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** It omitted a node, and paired another with that node's old address.

**Cause.** A row had the name of the current owner of its new address.

**Fix.** The address is first followed through the later plans.

**Test.** `an_address_map_keeps_its_names_after_later_moves`.

**Second fix.** Another model tester removed a node, and gave its address to a new or a moved one, which then had its row. A row now has no name
once a later plan has moved a node onto its address, or if the owner joined after the retirement. The test is
`an_address_map_gives_no_other_node_the_row_of_a_removed_one`. A third tester did it with an aborted move:
`an_aborted_move_does_not_inherit_the_row_of_a_removed_node`.

**Cost.** One node ID for each retained plan, from state version 5. A plan that 0.3.0 has retired lacks it, so a new node can still have such a row.
