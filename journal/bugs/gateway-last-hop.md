# Four ways in which a gateway lost the last hop

Model testers found them on release 0.5.0. Each test failed before its fix.

| symptom | cause | fix | test |
|---|---|---|---|
| With a name in `--wireguard-endpoint`, a client's firewall dropped the replies | The kernel chose their source among the machine's addresses | A client's path has the dialed address, also on disk. A standby does not get it | `a_gateway_sends_from_the_address_that_its_client_has_dialed` |
| The devices were down after the LAN had moved to another interface | The sockets moved only if their interface was deleted | The gateway looks for its subnet twice a second, and prefers an interface with a carrier | `a_gateway_follows_its_lan_address_to_another_interface` |
| A device's datagram of 1,472 bytes never reached a client | With WireGuard's header it exceeded the MTU. A LAN with a smaller MTU dropped it too | The gateway fragments the inner packet to the client's MTU, and a packet that its LAN refuses | `a_full_size_datagram_reaches_a_client_and_a_lan_with_a_smaller_mtu` |
| A device lost its traffic to another group's device with its LAN address, also after that one's removal | The order of the groups chose the owner, while the other node kept running | The running device keeps the address, or else the older one | `a_device_keeps_its_lan_address_if_another_group_has_a_duplicate` |
