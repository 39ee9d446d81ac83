# After a restore, removed ephemeral nodes hold every rule change

Found by two model testers, before the feature was released.

**Symptom.** The jobs that ran during the backup were removed by the restored cluster. Rule changes still queued for them without a timeout.

**Cause.** A restore takes every member's lease for unknown, because the lost settings and tags may have lengthened it. No setting extends an ephemeral
lease beyond that of its token.

**Fix.** A restore counts that lease from its own start, and needs no confirmation of such a node. It has no cost.

**Test.** `after_a_restore_an_absent_node_holds_a_rule_change_only_for_its_lease`.
