# An interrupted first start, or an early restart, locked a node out

**Found by.** A model tester, on real processes.

**Symptom.** After a first start on a full disk, every start refused `nodes.redb`. A node that starts offline deleted a new
token before it had used its addresses.

**Cause.** redb writes its magic number last, and the file had its final name. The token was deleted once the node forwarded.

**Fix.** The file is created under another name. One that 0.3.0 left is created again: it has no magic number and only zeros after
its header, so it cannot hold a node. The token stays until the disk has its addresses or a newer description of the cluster.

**Test.** `file_whose_creation_was_interrupted_opens_as_an_empty_disk`, `an_agent_enrolls_after_a_first_start_on_a_full_disk` and
`a_node_that_starts_offline_keeps_a_new_token_until_it_has_the_new_addresses`.

**Cost.** A token with obsolete addresses stays in an enrolled node's directory until the controllers next change.

**Wrong guesses.** The first fix took a partial file of 0.3.0 to be indistinguishable from a damaged one. Its test could not show
the lock-out either: a file size limit leaves an empty file, which always opened. The test now also starts on a partial file.

**Limits.** Damage that zeroes the whole file reads as an empty disk, as a truncation to nothing does. The agent then exits because it
has no token or its name is taken.
