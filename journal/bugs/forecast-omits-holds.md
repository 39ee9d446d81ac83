# Dry runs said "No offline node would hold it up" before a held removal

**Found by** a model tester, on real processes.

| case | cause | fix |
|---|---|---|
| After a gateway's power loss and a takeover, a removal held the queue for a lease, without a forecast or a warning. So it did after a move of a data directory | The forecast took every live node to acknowledge, and ignored its replaced instance | Such a node counts as absent for rule changes, revocations and grants |
| The end of a grant waited for an offline destination, because another part had the flow staged | The forecast kept a grant's flow only if both ends were absent | It also keeps the flows that only their destination can close |
| The last step of a staged change held the queue without the warning, and `holds_queue` was false | Only the submission of a policy was checked | `advance --all`, `confirm` and `abort` of a stage are applied to a copy of the state. That costs as much as a dry run's simulation, and is skipped if no pair is offline. `change abort` printed none of the controller's warnings, and now does |
| A removal between two cut-off nodes that had leases held the queue without the warning | The forecast read only active nodes | It also takes each cut-off node that has a lease |
| After a takeover, `change show` offered `confirm-down DEVICE~earlier`, "only if no copy or old disk of it runs", which is true of every camera | The remedies took a device for a machine | They offer the confirmation of the former gateway. If there is none, the condition names the gateways |

**Tests.** `a_removal_is_warned_of_the_replaced_instance_that_will_hold_the_queue`, `a_dry_run_names_the_replaced_instance_of_a_live_node`,
`the_dry_run_of_a_grants_end_names_the_offline_destination_of_a_staged_flow`, the three that call `assert_queue_warning`,
`a_removal_between_cut_off_nodes_is_warned_of_while_they_have_leases` and `a_removal_that_waits_for_a_former_gateway_offers_its_confirmation`.
