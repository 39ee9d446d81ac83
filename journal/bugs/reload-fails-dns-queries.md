# A reload answered DNS queries with SERVFAIL

**Found by** a model tester.

**Symptom.** A query that was waiting for a controller got SERVFAIL at a reload, with `--tun` and in an agent without connections. An open TCP
connection got SERVFAIL for each PTR query while the old process drained.

**Cause.** The old process answered from its retired node. Only two of that node's commands reached the successor, and only over the link of the
userspace stack, which no DNS query kept open.

**Fix.** The DNS server has a link of its own (`dns/handover.rs`). From the commit on, it passes each whole query to the successor's server, together
with its client's address, which decides whether other domains are resolved. The old process stays until no query is pending.

**Cost.** A pending query starts its timeout again. The snapshot has one more field.

**Tests.** `dns_query_that_waits_for_a_controller_is_answered_after_a_reload` and `open_dns_connection_answers_a_reverse_query_after_two_reloads`.
