# A gateway moved to another network, and lost the path to its clients

A model tester found these.

| symptom | cause | fix | test |
|---|---|---|---|
| After a short loss of carrier, a gateway stayed on another interface with the LAN's subnet. A host of that network got a device's access | An interface with a carrier outranked the current one | It moves only when its interface loses the subnet, and never to one that has had the subnet beside it. At its start, the machine's own route breaks a tie | `a_gateway_does_not_move_to_another_network_that_has_the_subnet_of_its_lan` |
| A client's full-size packets hung on a LAN with an MTU under 1,340 | The router address has no kernel to join fragments, and the gateway sent none | It joins up to 64 packets at a time, and fragments to the interface's MTU | `a_client_exchanges_full_size_packets_on_a_lan_with_a_small_mtu` |
| A standby with another uplink needed up to 58 s to take over remote clients | It knew no LAN host to probe | The mirror has the last 16 hosts that resolved the router address | `a_standby_with_another_uplink_takes_over_the_clients_behind_the_lans_router` |
| An idle client was unreachable if its next hop's MAC address changed during a restart | Only a valid packet changed the stored path | While the client is silent, a datagram from its endpoint on an unknown session does too | `a_restarted_gateway_follows_an_idle_client_to_another_next_hop` |

The tests failed before the fixes, the first one already at its wait for the new log line.

**Cost.** An operator who gives the new interface its address before removing the old one has to restart the agent. A gateway that starts while only the other network is up still uses that.
