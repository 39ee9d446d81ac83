# A client's DNS lost bursts, long answers and TCP

A model tester found it on release 0.5.0. 32 of 60 concurrent queries were answered, and `--dns-upstream` was refused without `--dns`.

**Cause.** Each device had 32 permits, and a query without one was dropped. An answer over the MTU was [not fragmented](gateway-last-hop.md). Nothing handled TCP.

**Fix.** A device has the limit of the agent's own nameserver, 1,024, and a further query displaces the oldest. Its first segment to port 53 starts a userspace TCP stack,
which ends after a minute without one. `--dns-upstream` needs `--dns`, `--gateway` or `--wireguard-endpoint`.

**Test.** `a_client_gets_dns_answers_to_a_burst_and_long_ones_over_udp_and_tcp`. Before the fix it failed at the option, so its later steps were not seen to fail.
