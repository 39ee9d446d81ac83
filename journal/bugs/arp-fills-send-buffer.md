# Absent hosts of a subnet stalled all UDP traffic

**Found by** a model tester.

**Symptom.** One powered-off machine in the controllers' subnet stalled every relay, and powered-off LAN peers stalled an agent's
other tunnels.

**Cause.** Linux holds up to 208 KiB for each host that answers no ARP request, and charges it to the socket. The relay waited for
space, and the agent's sends failed.

**Fix.** The relay never waits. Once a quarter of a send buffer is in use, both read the neighbor table, and discard datagrams for
unresolved hosts. A larger buffer alone would only need more hosts. Datagrams for hosts behind an absent router are not
recognized, and hold 208 KiB for each such router.

**Tests.** `datagrams_for_absent_hosts_do_not_stall_the_relay` and `datagrams_for_absent_hosts_leave_the_tunnel_socket_usable` in
`system_underlays`, which failed without the fix.

**Cost.** One `getsockopt` for each 16 KiB. Above a quarter of the buffer, one for each send, and a netlink dump at least every 50
ms.
