# Two groups on two gateways with one MAC address lost 40 to 80% of their packets

A model tester found it on release 0.5.0. The only device of one group was off during a takeover, so that group stayed with the former gateway. After its return,
both sent from the router's MAC address.

**Cause.** Each group had its own election, and a standby claimed it only after an answer from one of its own devices.

**Fix.** The test of the link belongs to the interface, so an answer from any group counts for all. A standby leaves a new group to the gateway that
routes, for 1 s. If two gateways route nevertheless, one claims the other's groups: the one with a group that the other cannot take, or else the one with the
newest term. Both know that from their assignments, so the beacon did not change.

Two gateways that each have a group which the other lacks cannot be merged. They log a warning.

**Tests.** `a_takeover_moves_a_group_whose_devices_are_off_with_the_others`, `an_answer_from_one_group_lets_a_standby_claim_all`,
`one_of_two_gateways_that_route_at_one_address_claims_the_groups_of_the_other` and `a_standby_leaves_a_new_group_to_the_gateway_that_routes`. All failed before the fix.
