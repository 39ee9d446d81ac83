# Control-only nodes, regions and costs

## Problem

A full lab agent takes over 100 KB, a UDP socket and about 100 µs of CPU in each idle second. So every question about 400,000 nodes took 56 machines,
each run happened once, and one failure was never traced (`ten-times-the-fleet.md`). The reports also said only how long a change took, not where
the time went or what it cost for each node. Stage times needed a patched binary.

## Decisions

None of the rejected options was built, so they have no numbers.

**A second expansion of the scenario, not a sample of one fleet.** If 2,000 of 500,000 nodes were full agents, nearly every flow would have a
control-only end, which cannot answer. Two fleets with sites of their own keep every flow whole, and leave the checker's node indexes and all
existing scenarios as they were. The cost is that no full agent has a control-only peer, so the full agents' hubs are small.

**`ControlClient`, not `Node`.** `Node` builds a data plane and dials relays. Without it there is also no link state machine, so these nodes do not race
controllers, follow redirects or leave a slow proxy. That removes the reconnection storm from a run. It is a gap, and it is also what lets a run
finish and show the next limit. `late_answer_count` says how often an agent would have moved.

**A node without a proxy gets a real connection.** Multiplexing those too would hide their cost, which is the point of the shape with small sites. They
fit because each controller takes about 19,000 descriptors and there can be 16.

**The same emulated link as full agents.** An uplink of control-only nodes goes through `EmulatedStream`, so regions, partitions of controllers, the packet
budget and the kernel's segment counts each exist once.

**Counts by millisecond instead of a history.** A process writes one event for each effect and millisecond, so percentiles are good to 1 ms and "no live node
got the change after `enforced`" is exact. Each node checks its own order of generations. The checker cannot say which node was late, and does
not compare these nodes' history hashes with each other.

**The packet budget is a queue in a mapped file.** The receivers are up to 70 processes. Dividing the budget among them would throttle a process whose
proxies are served first while the interface is idle. A proxy in front of each controller would double the sockets and hide the nodes' addresses. The
queue drops nothing and counts no bare TCP acknowledgement, so it is kinder than an interface. Controllers do not pace loopback, and with a budget they
must, or a rule change would wait behind a whole transition in a queue without priorities. `CEVIEW_PACE_LOOPBACK` is the one switch that the lab sets in them.

**`/v1/performance`, not more of `/metrics`.** `/metrics` scans every node, and a label for each change would grow without bound. The longest entry of any window
comes from a list of the entries that were slower than all later ones. That is exact, needs no reset, and so serves any number of readers. A histogram
would have given only a bucket.

**Only a change with a pause gets its own cost.** A reading before the request takes a few milliseconds, and would move the faults of existing scenarios.

## A mistake

The stages of a request were first stored when its proposal returned. Under load, three of 36 changes then had none. The likely cause is that a client hedges
after 500 ms and cancels its first request. They are now kept by idempotency key from before the proposal, and joined in `apply`.
