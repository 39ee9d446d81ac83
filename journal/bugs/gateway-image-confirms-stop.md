# A gateway's image confirmed the stop of the original

A model tester found it on release 0.5.0. A spare started from the image of an isolated gateway, and a removal became `complete` while the original still delivered it.

**Cause.** The state named gateways by node. The spare's report confirmed the stop for the node, and its enrollment of a device ended the lease of the instance on the original.

**Fix.** `Group::moved_gateways` has the gateways with a leased earlier instance. A device's earlier instances count until that set is empty too. A gateway that
only has a suspected instance (R33) turns them into suspected ones. So does a revoked gateway that says it has stopped: it used to hold the queue for a whole lease.

**Cost.** After a gateway's power loss or revocation, a removal between two of its devices stays provisional until a lease ends or an operator confirms. It needs state version 7.

**Tests.** `devices::instances` in `ceview-rollout`.
