# A failed standby relay went unnoticed

**Found by** a model tester.

**Symptom.** Losing the home relay cost 14 to 28 s if the standby had restarted or lost power earlier.

**Cause.** Keepalives had no answer, the standby was queried every 10 min, and the data plane did not learn that a connection had
ended.

**Fix.** `../hub-relay-failover.md` repaired this for nodes with traffic. For idle ones, a keepalive now asks the standby for an
answer: every 10 s, or 25 s on a metered link. Two failures within that interval still make an idle node unreachable until it
changes controllers.

**Tests.** `an_idle_node_replaces_a_silent_standby_within_one_keepalive_interval` in `ceview-tunnel`, which failed without the
fix. The limits of the daily budget tests rose by the cost, and `relay_load.rs` counts these answers apart.

**Cost.** A simulated metered day behind NAT has 622,080 bytes of relay traffic instead of 449,220. Relays send each other node
behind NAT one packet in 10 s.
A real idle gateway's total is 1.32 MB instead of 1.24, or 1.72 instead of 1.57 on IPv6.
