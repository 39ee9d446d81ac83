# Connections that had ended got no reset

**Found by** a model tester.

**Symptom.** A removal that ended over 256 idle connections reset few of them. After a cut-off, a connection to a container's
published port hung, as did one from before a renumber.

**Cause.** Each refusal took one of the packet port's 256 slots, so the batch with the resets was dropped. The probes after an
outage covered masqueraded connections, but not published ones. And the peer passed the returning node's segments to a kernel that
had given up the retired address, and so could not answer.

**Fix.** Refusals travel as one event. They and the resets wait for room in the port. Published connections are probed with a SYN,
because conntrack rejects a SYN-ACK in the client's direction. The filter itself answers for a reset connection on retired
addresses.

**Tests.** `a_removal_resets_more_idle_connections_than_the_packet_port_has_slots` and
`a_connection_to_a_published_port_fails_after_a_cut_off` in `system_tun`, and
`connection_on_retired_addresses_that_a_cut_off_ended_is_reset_at_its_other_end` in `ceview-tunnel`. Without the fix the second
hung, and the others failed. `full_port_loses_no_refusal_and_no_reset` tests the new queue.

**Cost.** `PortEvent::Refused` holds a list. Up to 1,048,576 refusals and as many resets can wait for a reader that has stopped.
