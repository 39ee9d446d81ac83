# Wildcard UDP sockets answered from the wrong address

**Found by** a model tester.

**Symptom.** A relay, `--dns` and UDP forwards did not work on a secondary address.

**Cause.** The kernel chose the source address of the route.

**Fix.** `UdpListener` reads and sets `IP_PKTINFO`. The relay remembers the address that each node dials. A directly reachable
node may have sent it nothing, so until its first frame it gets a delivery from both the route's address and the one last dialed.

**Tests.** `the_relay_and_an_agent_answer_from_a_secondary_address` in `system_underlays`, which failed without the fix.

**Cost.** A table entry for each node in a relay, and the second copies.
