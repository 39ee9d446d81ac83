# A gateway moved to another network, and lost a client's large packets

A model tester found both.

| symptom | cause | fix | test |
|---|---|---|---|
| After a short loss of carrier, a gateway stayed on another interface with the LAN's subnet. A host of that network got a device's access | An interface with a carrier outranked the current one | It moves only when its interface loses the subnet, and never to one that has had the subnet beside it. At its start, the machine's own route breaks a tie | `a_gateway_does_not_move_to_another_network_that_has_the_subnet_of_its_lan` |
| A client's full-size packets hung on a LAN with an MTU under 1,340 | The router address has no kernel to join fragments, and the gateway sent none | It joins up to 64 packets at a time, and fragments to the interface's MTU | `a_client_exchanges_full_size_packets_on_a_lan_with_a_small_mtu` |

Both tests failed before the fixes, the first one already at its wait for the new log line.

**Cost.** An operator who gives the new interface its address before removing the old one has to restart the agent. A gateway that starts while only the other network is up still uses that.
