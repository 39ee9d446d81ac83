# A stale file undid the rewrite of an `ipsets` entry

**Found by** a model tester, on release 0.3.0.

**Symptom.** After a node moved, the old file with `remove OLD_ADDRESS` was accepted, and the excluded node gained access.

**Cause.** The check compared the networks of compiled rules. A set's literals are merged and subtracted before that.

**Fix.** It also compares the literals of the two texts, each with its definition's name and operation.

**Test.** `unchanged_file_does_not_undo_the_rewrite_of_an_ipset_entry`. Its first version left the old address unowned, which another
check already refuses.

**Cost.** Once a renumber has rewritten a literal, each apply with literals parses two more texts.
