# A node that a restored cluster had stopped rejoined the old controllers

**Found by** a model tester.

**Symptom.** Two nodes that the backup lacked exited, were restarted by their supervisor, and carried traffic of the lost
history again.

**Cause.** Only a snapshot stored the new epoch, and these nodes never got one.

**Fix.** The node stores the lowest epoch that it accepts, when it is rejected or asked to resync. It exits only after that
write.

**Tests.** `node_that_has_reached_a_restored_cluster_refuses_the_earlier_epoch_after_a_restart` in `ceview-node`, and
`node_that_the_backup_lacks_does_not_rejoin_the_replaced_controller` with real processes.

**Cost.** One added field in `nodes.redb`. A node whose disk fails stays up without forwarding; if it is restarted then, it
has stored nothing.
