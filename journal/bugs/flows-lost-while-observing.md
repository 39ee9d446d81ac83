# Observing lost or hid flows of the old mesh

**Found by** a model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| A container's connection was reset at the first start, or when the node began to filter | the kernel deletes a masqueraded entry whose route moves to another interface, and with it the record of who opened it | the agent reads the entries before it sets routes, and creates them again with a fixed translation | `an_idle_connection_of_a_container_survives_the_first_start_and_the_filter` |
| A LAN behind a peer was unreachable with a strict `rp_filter` | requests left by the old interface, and replies came from `ceview0` | `ceview0` gets the loose mode | `observing_nodes_reach_and_list_a_network_behind_a_spoke` |
| The dry run omitted datagrams to such a LAN | they never passed the agent | the packet socket also gets what the kernel sends from the node's address | the same |
| A denied connection stayed open on a node that began to filter | only a flow with a filter entry was reset, which needs the peer's record before a packet | the next inbound segment of an observed connection resets both ends | `filtering_resets_a_denied_connection_that_has_no_filter_entry` |

**Cost.** The kernel runs the socket's filter on each packet that leaves by the old interface. A recreated entry has no window check.
