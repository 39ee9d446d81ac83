# An interrupted first start, or an early restart, locked a node out

**Found by.** A model tester, on real processes.

**Symptom.** After a first start on a full disk, every start refused `nodes.redb`. A node that starts offline deleted a new
token before it had used its addresses.

**Cause.** redb writes its magic number last, and the file had its final name. The token was deleted once the node forwarded.

**Fix.** The file is created under another name. The token stays until the disk has its addresses or a newer description of
the cluster.

**Test.** `an_agent_enrolls_after_a_first_start_on_a_full_disk` and
`a_node_that_starts_offline_keeps_a_new_token_until_it_has_the_new_addresses`.

**Cost.** A token with obsolete addresses stays in an enrolled node's directory until the controllers next change.

**Limits and rejected ideas.** A partial file that 0.3.0 left looks like a damaged one, and must be deleted.
