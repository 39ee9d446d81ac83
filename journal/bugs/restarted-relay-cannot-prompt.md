# A restarted controller could not prompt a node behind NAT

**Found by** seed 2055784 of the simulation, on unreleased code (414c202).

**Symptom.** A metered node lost the route to its own controller, and the controller of its standby relay restarted. The node
missed every change until its next heartbeat, and counted as offline.

**Cause.** A relay sent prompts for such a node only to the address of its last keepalive, which the restart had lost. The NAT
mapping was still open.

**Fix.** For 90 s after its start, the lifetime of such an address, a relay falls back to the node's published public address.

**Test.** `a_restarted_controller_prompts_a_metered_node_behind_nat_before_its_keepalive`.

**Cost.** In those 90 s the controller also prompts nodes that have no mapping to it. A NAT that maps each destination to another
port drops the prompt, and the node waits for its heartbeat (R29).
