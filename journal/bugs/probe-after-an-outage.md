# A probe delays a node after an outage of the controllers

**Found by** seeds 91012494 and 91053060 of the simulation, the only failures in 100,000 on af3382ec. They fail on bb19c530 too. **Open.**

**Symptom.** A machine reboots while all controllers have been down for minutes. Its first dial after their return is refused, and its next one comes over 7 s later. In that time
its lease ended in one run, and a deadline passed in the other, so it was cut off and had to resync.

**Cause.** An outage counts against no node, so the previous boot still counts as connected, and gets a [probe](exact-copy-takes-a-connected-node.md). The new process is told `Unavailable`, which is also the answer
of an overloaded controller. So it keeps the long backoff of the outage.

**Not attempted.** A shorter backoff after `Unavailable` changes how a large fleet returns, and could not be measured at that size. A separate answer with the probe's timeout would avoid that.

**Test.** `a_node_that_reboots_in_an_outage_of_the_controllers_returns_in_time` is expected to fail.
