# A proxy kept a new node without a lease

**Found by** seed 13155203 of the simulation.

**Symptom.** A node without a fault did not forward for over 10 s after its enrollment.

**Cause.** It moved to a proxy before its first lease arrived. The proxy delayed each message by 0.7 s, and closed each session before the grant. Five such
closes are excused. A node avoided proxies near the end of its lease, but not without one.

**Fix.** A node without a lease avoids proxies too.

**Test.** `a_node_moves_to_no_proxy_before_it_has_a_lease`, which failed without the fix.

**Cost.** A starting node can stay direct until 2 s after its grant.
