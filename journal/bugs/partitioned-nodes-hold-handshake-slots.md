# Partitioned nodes kept the other nodes of their host from connecting

**Found by** a model developer, in `rotations-with-outages` with 10,000 nodes and spare CPU time. 30 of 375 restarted gateways were still
offline after 10 s, and the last needed 20 s.

**Cause.** The nodes of one process share 96 handshake slots for each controller. The lab kept a partitioned node out of them by delaying its
name lookup. Dials to a relay or a proxy's probe have no lookup, so each held a slot for its 2.5 s timeout. An agent with one node is not affected.

**Wrong guesses.** That the restarted nodes were refused as duplicates, and that their NAT or MTU mattered. The delays were all multiples of
2.7 s, on every host, and a debug log then showed relay dials that had found no slot.

**Fix.** `Platform::wait_for_route` precedes the slot in the one function that every dial uses. The operating system's returns at once.

**Cost.** No packets or bytes.

**Test.** `partitioned_nodes_leave_the_handshake_slots_to_the_rest_of_their_host`.
