# A restarted `--tun` agent was switched before it reported its listeners

**Found by** a model tester, on real processes. Release 0.3.0 has it.

**Symptom.** A service bound the old address while the agent was stopped, and a renumber started. The node was switched 15 ms after its
start, and connections to the service by name were refused.

**Cause.** The agent starts its node before it creates the interface. Until then, the node acknowledged like one without an interface.

**Fix.** With `--tun`, a node acknowledges nothing until the interface has its routes and has given its first report.

**Test.** `a_node_that_awaits_its_kernel_interface_acks_nothing`.

**Cost.** The first lease can come one round trip after the interface is ready.
