# A gateway moved to another network, and lost the path to its clients

A model tester found these.

| symptom | cause | fix | test |
|---|---|---|---|
| After a short loss of carrier, a gateway stayed on another interface with the LAN's subnet. A host of that network got a device's access | An interface with a carrier outranked the current one | [See below](#which-network-is-the-lan) | `a_gateway_does_not_move_to_another_network_that_has_the_subnet_of_its_lan` |
| A client's full-size packets hung on a LAN with an MTU under 1,340 | The router address has no kernel to join fragments, and the gateway sent none | It joins up to 64 packets at a time, and fragments to the interface's MTU | `a_client_exchanges_full_size_packets_on_a_lan_with_a_small_mtu` |
| A standby with another uplink needed up to 58 s to take over remote clients | It knew no LAN host to probe | The mirror has the last 16 hosts that resolved the router address | `a_standby_with_another_uplink_takes_over_the_clients_behind_the_lans_router` |
| An idle client was unreachable if its next hop's MAC address changed during a restart | Only a valid packet changed the stored path | While the client is silent, a datagram from its endpoint on an unknown session does too | `a_restarted_gateway_follows_an_idle_client_to_another_next_hop` |

The last three tests failed before the fixes.

## Which network is the LAN

Three rules that looked only at the machine failed in turn. Model testers found each failure.

| rule | failure |
|---|---|
| Keep the first interface | The gateway did not follow a move of its LAN. |
| Prefer an interface with a carrier, then the current one | A port flap moved it to another network for good. |
| Never use an interface that had the subnet beside the current one | It did not follow a move in which both had an address for 3 s. After a start without a carrier, or with a fallback that connects during the outage, it took the other network and then rejected its LAN. |

Addresses, carriers and routes do not identify a network, and its hosts do. `lan_interface.rs` stores the interface and up to 32 hosts, and moves only to an interface on which one answers with its
stored MAC address. MAC addresses that many networks share (VRRP, HSRP, those derived from the IP address) are not stored. Without a record, several interfaces have to be on one segment.

The testers' scripts failed before this fix and pass with it. These tests fail without it too, but already where they read the new record or status field:
`a_gateway_follows_its_lan_to_an_interface_that_had_the_subnet_beside_its_own`, `a_gateway_waits_for_its_lan_while_only_another_network_has_the_subnet`,
`a_gateway_does_not_move_to_an_interface_that_drops_a_second_mac_address` and `a_new_gateway_chooses_neither_of_two_networks_with_the_subnet`.

**Cost.** If the interface and every stored host are replaced at once, the operator has to delete the record. A first start that sees only the other network records that one: it has the same
inputs as a correct first start, so only an option that names the interface could tell them apart.

**A third review.** A model tester showed that a virtual machine which booted without its LAN's NIC took the other one, which then had the same name, for a recreated interface. A name alone now counts only if no host
can be probed. A renamed interface with no stored host, as behind a VRRP router, is found by its MAC address. `a_name_or_a_mac_address_alone_identifies_an_interface_only_without_known_hosts` covers both. An unplugged
spare port with the subnet still stops a first start, because it equals a LAN whose switch is down beside another network.

## One router on two networks

A model tester found these.

| symptom | cause | fix | test |
|---|---|---|---|
| After a port flap, the gateway moved to another VLAN for good, and a host there got a device's access | One answer identified the LAN, and the router had one IP and MAC address on both | Two MAC addresses have to answer. One suffices if the record has no second, or for a new interface with the name or MAC address of one that is gone | `a_gateway_does_not_move_to_another_network_of_the_same_router` |
| A gateway without an interface claimed a new group. No standby had heard it, so none took over | A vacant group was claimed whatever the state of the LAN | It claims no vacant group of LAN devices while it has a `lan_error` or no carrier | `a_gateway_without_an_interface_leaves_a_new_group_to_another`, `a_gateway_with_an_unplugged_lan_leaves_a_new_group_to_another` |
| With no stored host, the gateway took the parent of its deleted VLAN for a renamed interface, for good | They share a MAC address | A renamed interface needs an address in the subnet | `a_gateway_does_not_take_the_parent_of_its_deleted_vlan_for_a_renamed_interface` |
| The standby could not fetch the keys, once the kernel preferred the other network's route | The beacon's address and the TCP connection follow that route | Open. The right address in the beacon would not suffice, because the replies take the route too. Both sockets would have to follow the selected interface | `a_standby_gets_keys_from_a_gateway_that_routes_the_subnet_to_another_network` is expected to fail |

The tests of the first three rows failed before the fixes.

**Cost.** A gateway that moves to another interface waits until two stored hosts are switched on. Two networks that share two hosts, or the only stored one, still look alike.

A model reviewer then found that a gateway without a carrier gave no reason for claiming no group. It now reports that as its `lan_error` while a group has no active gateway, which
`a_gateway_with_an_unplugged_lan_leaves_a_new_group_to_another` waits for.
