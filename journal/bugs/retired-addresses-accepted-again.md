# A policy could name a retired range again after 16 moves

**Found by** a model tester.

**Symptom.** Such a policy was saved, and selected no node. After a move and a renumber, the refusal suggested an address
that the node did not have.

**Cause.** Only 16 plans were retained, whatever their size, and the lookup tried the newest plan first.

**Fix.** The list of retired ranges, which evicts nothing, refuses the literal even without a plan. The lookup starts at the
plan that moved the address, and follows the later ones in order. From state version 5, plans are retained by their size: up
to 1,024 small ones. When the plan of a move within the range is evicted, its old addresses stay in a bitmap. A model
tester showed that it must also be read after the range is retired, or the refusal suggests the address at the same offset.

**Tests.** `a_retired_address_is_refused_with_the_address_that_its_node_has_now` and
`an_address_that_a_move_retired_stays_refused_without_its_plan` in `ceview-rollout`.

**Cost.** Up to 131,072 retained moves where 16 plans have fewer. The bitmap has about 2 bytes for each address, and
8 KiB at most for a /16. A refusal without a plan suggests no address.
