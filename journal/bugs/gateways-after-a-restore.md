# After a restore, two gateways are active, or the devices do not return

Both were found by a model tester on release 0.5.0.

| symptom | cause | fix | test |
|---|---|---|---|
| The restore lost a takeover, and the gateway that had taken over had no uplink. The devices could open no connection | The restored gateway ran the nodes, and left the router address to the other one's higher term | A beacon has its epoch, and a later epoch outranks any term. An earlier one counts only with the backup's term, so a standby that rejoins first starts no takeover | `only_the_gateway_of_the_restored_cluster_routes_after_a_lost_takeover` |
| After a restore from before `retire-ca`, a new token brought back the gateway without its devices | The token's anchors reached only the gateway's own node | A device that shares no anchor with its gateway starts with the gateway's description of the cluster | `devices_follow_their_gateway_to_a_restored_authority` |

A beacon grows by up to 7 bytes. A gateway of 0.5.0 sends no epoch, so a pair with one compares only terms.
