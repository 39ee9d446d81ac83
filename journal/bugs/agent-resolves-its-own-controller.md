# An agent that was the only nameserver got no lease

**Found by** a model tester.

**Symptom.** After a restart, the agent never connected if its controller's host name had one label and `/etc/resolv.conf` named only the agent.

**Cause.** A single label can be a node's name, so the agent's own lookup waited for a controller, and then failed without asking the upstream server.

**Fix.** While the node has no controller, a controller's host name that is no known peer counts as no node, so the query is forwarded.

**Cost.** During an outage, a node that is no peer yet and has a controller's host name resolves to that host, or not at all, instead of failing with `SERVFAIL`.

**What remains.** If a peer has the controller's host name, the agent resolves it to the peer's overlay address, as before.

**Test.** `an_agent_that_is_the_only_nameserver_resolves_a_controller_with_a_single_label`.
