# A relay connection without a NAT mapping was never replaced

**Found by** a model tester.

**Symptom.** After its NAT had dropped all mappings, an idle gateway without UDP was unreachable for 5 s, or 32 s if metered. Some
peers stayed lost for 15 min.

**Cause.** Keepalives over TLS had no answer and were 80 s apart. Only one round of a query could replace a connection, and only
one that had answered before.

**Fix.** Each keepalive over TLS gets an answer. After 0.6 s without one, or longer on a slow link, the node dials a successor and
tests its other connections. Unanswered payloads cause a query, and every later round of a query can replace the connection.
Repeated timeouts lengthen the next.

**Tests.** `an_idle_node_without_udp_is_reachable_after_its_nat_drops_every_mapping` and
`a_node_without_udp_replaces_connections_that_stall_repeatedly` in `ceview-tunnel`, and
`an_idle_node_without_udp_replaces_its_relay_connection_after_a_silent_loss` in `system_underlays`, which failed without the fix.

**Failed attempts.** The first version counted timeouts for each link. A slow standby was replaced by a new link, whose count
started again: 58 dials in a simulated hour. It also closed a connection before it dialed (`slow-link-lockout.md`).

**Cost.** An idle metered gateway without UDP uses 2.88 MB a day instead of 1.40, and the limits of the budget tests rose with
that. Any other node without UDP sends two keepalives a second instead of one, and gets two answers.
