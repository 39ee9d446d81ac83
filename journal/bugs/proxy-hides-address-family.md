# A proxy made a node use its relay in the wrong address family

**Found by** a model tester.

**Symptom.** At a dual-stack site with an IPv6-only uplink, a restarted proxy ended the relayed tunnels.

**Cause.** The node took the family of its connection to the proxy for one that reaches the controllers.

**Fix.** It uses the family of its last direct connection. A dual-stack node also falls back to the other family over UDP, and in
every third failed dial.

**Tests.** `a_node_behind_an_ipv4_proxy_reaches_its_relay_over_an_ipv6_uplink` in `system_underlays`, which failed without the
fix.

**Failed attempts.** The first test passed without the fix, because only a node's second connection is offered the proxy's IPv4
address.

**Cost.** A dual-stack node sends one more datagram in each late round of a query.
