# `change address-map` named the wrong node after later moves

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** It omitted a node, and paired another with that node's old address.

**Cause.** A row had the name of the current owner of its new address.

**Fix.** The address is first followed through the later plans.

**Test.** `an_address_map_keeps_its_names_after_later_moves`.

**Cost.** None. A plan stores no node IDs, so a node that takes over a removed node's address has its row.
