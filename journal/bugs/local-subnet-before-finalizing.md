# Clear text to a node in a local subnet, at state version 5

**Found by** a model, in an earlier review. **Open.**

**Symptom.** Until an upgrade from 0.4.0 is finalized, a `--tun` agent sends packets for a node in one of its subnets to that subnet, unless the two are peers.

**Cause.** State version 5 has no exclusions, so the agent keeps its subnets outside the tunnel, as 0.4.0 does. It knows only its peers' addresses,
and a packet that bypasses the tunnel requests no peering.

**A failed attempt.** Without the exception for subnets, the test passes. But the same route then takes every real host of that subnet, and
no exclusion can be stored before finalizing. An agent's upgrade would cut such a machine off from its LAN, so the attempt was undone.

**Not tried.** A controller could name the nodes in each reported subnet, as it does for resolvers. That would not help under controllers of 0.4.0, and
would take a LAN host's address without the acceptance that finalizing asks for.

**Test.** `a_node_in_a_local_subnet_gets_no_clear_text_before_finalizing` is expected to fail. It runs today's programs on a state that 0.4.0 has initialized.
