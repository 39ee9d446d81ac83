# A renumber ended a machine's connections to its own address

**Found by** a model tester, with no fault.

**Symptom.** With `--tun`, the retirement reset a connection to the node's own name, and silenced one from its container.
`change old-addresses` had listed neither.

**Cause.** Only the filter's flows held an address, and these connections never cross the filter.

**Fix.** While the interface has a replaced address, the agent lists the sockets that use it without the tunnel. They hold it, also across
a restart, and are reported as flows of the node with itself.

**Test.** `a_connection_to_the_own_address_is_reported_and_survives_a_renumber_and_a_restart` (root), which failed without the fix.

A model tester showed that this prolonged a collision: the underlay's sockets held an address that the uplink or gateway also had. An address of the
underlay is now never held this way (`socket_holds_no_address_of_the_underlay`). That exception first covered whole on-link subnets, which
brought the bug back on a host in 10.0.0.0/8, as another model tester showed.

**Cost.** That scan lists all of the machine's connections between two packets, every 10 s and before an address is deleted.
With 80,000 sockets, on a busy machine, it delayed an echo by 235 to 345 ms in one run, against at most 10 ms outside a renumber.
A connected UDP socket holds its address until it is closed. An unconnected one, or one in a container, is not seen.

A model tester then found that a socket from the uplink's address to a LAN host with the node's old address held that address, so the machine
went on answering for that host. Such a socket no longer counts (`socket_from_the_uplink_to_a_lan_host_holds_no_address`).
The next tester showed the same for a host behind the gateway (`socket_from_the_uplink_to_a_routed_host_holds_no_address`, which failed before).

**Open.** A socket that is connected during the collision has the node's address at both ends, and reaches the machine itself. It equals one that means
the node, which P3 protects, so it holds the address until it is closed. `socket_opened_during_a_collision_holds_no_address` is expected to fail.

## Open for userspace nodes

A model tester dialed a userspace node's own old address after its switch. The retirement reset that connection, as in release 0.3.0. Its source is the new
address, and only a packet with equal addresses stays local after a retirement. Using the dialed address as the source should fix it, and was not tried for
lack of time. `connection_to_the_own_old_address_survives_its_retirement` is expected to fail.

**Settled** for userspace nodes: a flow to one of the node's own addresses now has that address as its source, and the test passes.
