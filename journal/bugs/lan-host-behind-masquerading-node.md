# A LAN host had the access of a masquerading `--tun` node

A model tester found it on release 0.3.0. A laptop behind a gateway that shares its uplink reached a server as that gateway.

**Cause.** The firewall checked addresses before destination NAT and after source NAT, and nothing in between.

**Fix.** A forward chain drops what enters the interface from anywhere but a container. Replies pass, so a port that the machine translates
to a LAN device still works. That test needs conntrack, which a hub should not pay for, so it exists only while the kernel forwards.

A model tester showed that the first version passed flows from before the upgrade, since it tested the state and not the direction, and that
it dropped containers whose bridge has a route with a gateway.

**Cost.** Virtual machines behind TAP devices, and containers behind a veth that has an address, look like LAN hosts. They need agents of their
own, or a rule that marks their packets.

**Test.** `a_lan_host_behind_a_masquerading_node_only_answers_peers`.
