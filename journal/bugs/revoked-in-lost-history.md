# A node that a lost history had revoked returned only after a restart

A model tester restored a backup from before a revocation. The node was a member again, but its agent had stopped dialing, and
ignored the restored controller's prompts. A prompt from a later epoch than the node's view now makes it dial again. Controllers
prompt only members, so a node that is still revoked stays silent.

Test: `a_node_that_the_lost_history_revoked_returns_without_a_restart`. The fix has no cost.

A prompt goes to the endpoints in the backup. A node that has moved since, or whose NAT mapping has expired, still needs a
restart: only dialing could tell it of the restore, and a revoked agent does not dial.

A second attempt let a revoked agent keep dialing with its usual backoff. The node then returned from its new endpoint, but a
packet capture showed the dials that `refused-agent-uses-relays.md` had removed, and that 0.3.0 documents as absent. It was undone. A
longer interval breaks the same promise later. No fix keeps both: the node sends nothing, the backup lacks its endpoint, and its peers
dropped that at the revocation. Meanwhile the node forwards nothing, and the restored cluster shows it as offline.
`a_node_that_the_lost_history_revoked_returns_from_another_endpoint` is expected to fail.

The open cases after a restore are **settled** in [unknown-lost-history.md](../unknown-lost-history.md).
