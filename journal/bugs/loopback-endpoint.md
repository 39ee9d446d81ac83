# A node on a controller's machine published only a loopback address

**Found by** a model tester.

**Symptom.** With Debian's `/etc/hosts`, no peer reached such a node.

**Cause.** The controller's name resolved to 127.0.1.1, and the node published the source address of that connection.

**Fix.** It also publishes the source address of its route to another controller, or of the default route, unless every controller
is named by a loopback address.

**Tests.** `a_node_that_reaches_its_controller_over_loopback_is_reachable` in `system_underlays`, which failed without the fix.

**Cost.** None.
