# Peers behind absent next hops stall all UDP traffic (open)

**Found by** a model tester, after the fix in `arp-fills-send-buffer.md`.

**Symptom.** A server routed each peer through a machine on its LAN. When 64 of those lost their links, a connection to a live
peer had no echo for the 20 s observed.

**Cause.** `NeighborFilter` looks up a datagram's destination in the neighbor table, and not the next hop of its route.

**Fix.** None was tried. It needs a route lookup for each destination while the send buffer fills, which is when a hub is
busiest, so its cost has to be measured first.

**Tests.** `datagrams_for_absent_next_hops_leave_the_tunnel_socket_usable` in `system_underlays` is expected to fail.
