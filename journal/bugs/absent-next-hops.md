# Peers behind absent next hops stall all UDP traffic

**Found by** a model tester, after the fix in `arp-fills-send-buffer.md`.

**Symptom.** A server routed each peer through a machine on its LAN. When 64 of those lost their links, a connection to a live
peer had no echo for the 20 s observed.

**Cause.** `NeighborFilter` looked up a datagram's destination in the neighbor table, and not the next hop of its route.

**Fix.** While the buffer fills and a neighbor is unresolved, the filter asks the kernel for each destination's next hop, with the
socket's mark, port and address.

**Tests.** `datagrams_for_absent_next_hops_leave_the_tunnel_socket_usable` in `system_underlays`, which was an expected failure, and
`absent_next_hops_are_found_through_routing_rules_in_both_families`.

**Cost.** In that state, one netlink request a second for each destination. It was not measured on a hub.
