# A gateway that the clients could not reach took their group

A model tester found it on release 0.5.0. It happened when the first gateway was confirmed down, and when two raced for a new group. One LAN device also kept a
gateway without `--gateway` from claiming its clients.

**Cause.** Any gateway could claim a group without an active one or a standby. A cut-off leaves a group in that state, so a gateway of another site could
also take LAN devices.

**Fix.** Such a group waits for its last active gateway or a former standby, as long as its `via` selects the first. A new group with clients records the gateway whose endpoint
its files get, and admits only that endpoint. A refused claim is repeated once the wait ends. It needs state version 7. A gateway without `--gateway`
claims any group that has a client.

**Cost.** The replacement of a gateway that is cut off needs `node remove`, as that of an offline one does.

**Tests.** `a_new_client_is_served_by_the_connected_gateway_that_its_file_names`, `the_group_of_a_cut_off_gateway_waits_for_its_return_or_its_removal` and
`a_gateway_without_a_lan_carries_the_clients_of_a_group_with_a_lan_device`. All failed before the fix.
