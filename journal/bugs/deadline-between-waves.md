# A deadline cut off thousands of nodes before it asked for approval

**Found by** a model tester.

**Symptom.** `key rotate --all --deadline 0s` cut off 4,096 of 9,000 nodes, and was held only then.

**Cause.** The hold counted the silent nodes that owed a response, and a node owes none before its wave is sent.

**Fix.** From state version 7, it also counts the silent owners of unsent request, accept and switch waves and their silent peers, in rotations, renumbers and adoptions. The peers of a
node that is cut off without new keys do not count, because they will get nothing to confirm.

**Cost.** A sweep that finds a late node reads the peerings of the silent nodes or of the unswitched ones, whichever are fewer.

**Test.** `the_hold_of_a_mass_cut_off_counts_the_nodes_of_unsent_waves`.
