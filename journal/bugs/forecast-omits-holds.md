# Dry runs said "No offline node would hold it up" before a held removal

**Found by** a model tester, on real processes.

| case | cause | fix |
|---|---|---|
| After a gateway's power loss and a takeover, a removal held the queue for a lease, without a forecast or a warning. So it did after a move of a data directory | The forecast took every live node to acknowledge, and ignored its replaced instance | Such a node counts as absent for rule changes, revocations and grants |
| The end of a grant waited for an offline destination, because another part had the flow staged | The forecast kept a grant's flow only if both ends were absent | It also keeps the flows that only their destination can close |

**Tests.** `a_removal_is_warned_of_the_replaced_instance_that_will_hold_the_queue`, `a_dry_run_names_the_replaced_instance_of_a_live_node` and
`the_dry_run_of_a_grants_end_names_the_offline_destination_of_a_staged_flow`.

**What remains.** Reports name the device's earlier instance, and not the former gateway that ran it.
