# A restore undoes what agents have done for good, or leaves them stale state

All were found by model testers on release 0.5.0.

| symptom | cause | fix | test |
|---|---|---|---|
| After a downgrade by restore, `--tun` sent a node's traffic in clear text | A cluster of state version 5 sends no exclusions, so the agent kept the lost ones | A new epoch drops the exclusions, unless its own connection has sent them | `only_the_exclusions_of_the_restored_cluster_outlast_a_restore` |
| A restore from before an adoption sent all traffic to the deleted old mesh | The snapshot replaced the node's state `retired` | The node stores that the retirement is lost, stays retired, and reports no old interface | `a_restore_returns_no_node_to_a_retired_old_mesh` |
| A client's retired key worked again, and its current file did not | Only the controllers had the keys' history | Each gateway stores the keys that it has seen retired, corrects the first assignment of an epoch, and reports the replacement | `a_restore_keeps_the_key_that_a_client_has_replaced_since_the_backup` |

**The old mesh.** A report could also have retired it for the whole mesh. One node could then cut off every unenrolled machine, so each speaks only for
itself. That needs no new message, and works with controllers of 0.5.0. The restored cluster does not learn that an adoption was complete.

**Client keys.** The controllers accept a replacement from a gateway that already holds the group's keys, for 30 days after a restore, and only from state
version 7. Before that, the gateway still enforces it. The gateways' private key stays off their disks: the record has its digest. A file whose
gateway key the restore has lost cannot work, so that client is cut off until `set-key`.

**Cost.** `devices/client-lineages.json` grows by one key for each replacement.

**What remains.** A gateway that enrolled after the backup, or has lost its disk, cannot report. A client's revocation has to be repeated, like any other.
