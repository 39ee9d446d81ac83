# A move to a silent proxy delayed the failover

**Found by** seed 12095162 of the simulation.

**Symptom.** A node lost the route to its controller, and began to move to a proxy that was down. It lacked a rule change after 5 s.

**Cause.** `ControlLink::handle_timeout` cancels such a move once the open connection stalls, but `poll_timeout` omitted that time during a dial.
The node woke only at its next heartbeat, or when the dial timed out.

**Fix.** `poll_timeout` includes the failover time during a move to a proxy. Other dials of a proxy have their own deadline, and can start after that time.

**Test.** `a_move_to_a_stalled_proxy_does_not_delay_the_failover_after_a_route_loss`, which failed without the fix.

**Cost.** None.
