# An agent that was the only nameserver got no lease

**Found by** a model tester.

**Symptom.** After a restart, the agent never connected if its controller's host name had one label and `/etc/resolv.conf` named only the agent.

**Cause.** A single label can be a node's name, so the agent's own lookup waited for a controller, and then failed without asking the upstream server.

**Fix.** While the node has no controller, a controller's host name that is no known peer counts as no node, so the query is forwarded.

**Cost.** During an outage, a node that is no peer yet and has a controller's host name resolves to that host, or not at all, instead of failing with `SERVFAIL`.

A peer with the controller's host name still hid the controller. The server now recognizes a query from a socket of its own process, and forwards it. The first version also matched the ports of its TCP sockets. A model tester showed that 30 of 2,000
lookups by another program then got the underlay address on a busy agent. Only UDP sockets count now (`only_a_udp_socket_makes_an_address_the_agents_own`).
Forwarding that name for every client lost: programs would have sent to the machine outside the mesh. The test is `a_peer_with_the_controllers_host_name_hides_no_controller`.
A query that reaches the agent through a caching resolver is not recognized.

**Test.** `an_agent_that_is_the_only_nameserver_resolves_a_controller_with_a_single_label`.

## Proxies, and a restart without a controller

A model tester found three more faults.

| symptom | cause | fix | test |
|---|---|---|---|
| After a restart, the agent never connected through `HTTPS_PROXY` or `--control-proxy` with a single label | Only the controllers' names counted as the agent's own lookups | The server asks the process's resolver which names it is looking up | `an_agent_that_is_the_only_nameserver_resolves_a_proxy_with_a_single_label` |
| Without a lease, other programs got the controller's underlay address for a peer with its host name | Every failure of the lookup counted as no node | A name in the stored view fails with `SERVFAIL` | `a_peer_with_the_controllers_host_name_gets_no_underlay_address_without_a_lease` |
| Behind a stub resolver, or with `options use-vc`, the agent dialed that peer's mesh address and stayed offline | The server cannot recognize such a query | The server tells the process's resolver its answers. A lookup omits them, and the dial uses the previous address | `a_peer_with_the_controllers_host_name_hides_no_controller_from_a_lookup_over_tcp` |

**What remains.** If the server has never seen a query from its own socket, the agent's lookups may pass a caching resolver. While the agent looks the name up, the
server then still forwards it for every client. `SERVFAIL` would keep the node from its controller for good. With a lease, such an agent does not learn a new address of the controller.
