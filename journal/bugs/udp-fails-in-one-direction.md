# The fallback was slow when UDP failed in one direction

**Found by** a model tester, for an idle node. A sweep over faults, NATs and pauses in the test network found the other cases.

**Symptom.** A one-way flow paused for up to 4.2 s at a round trip of 40 ms, when its receiver lost inbound UDP or its sender outbound UDP.

**Causes.**

1. The receiver's direct pings, and the pong with which it reported a stalled stream, still arrived. Each ended the sender's probe.
2. A relay asked no node to test UDP within 0.5 s of that node's last datagram.
3. A node behind NAT ignored that request within 2 s of its last test. A public sender also waited for 2 s after its periodic test.
   These two cost up to 3.1 s also when UDP failed in both directions.

**Fix.** A stall is reported with a `StallNotice`, which 0.3.0 takes for a keepalive. While traffic waits, neither that nor a ping on a direct
path ends a probe. Only a TLS frame suppresses a relay's request. Every node obeys the request unless its socket has a backlog, and a periodic
test delays no other. The longest gap is now 1.9 s. On real processes, it fell from 2.7 s to 1.3 s.

**Still open.** A later model tester saw TCP pause for 3.4 s when only its replies lost UDP, as before this fix. The fallback ends close to the
retransmission at 1.7 s, and the next is at 3.4 s. `a_retransmitted_request_is_answered_in_time_when_only_the_replies_lose_udp` is expected to fail.

**Failed attempts.** A repeated request to a public peer started its probe by timer, 0.3 s sooner. That test then passed, but 7 of 12 such
connections on real processes still paused for 3.4 s, as did 2 of 6 whose requests lost UDP, with a debug build on a busy machine. It was not kept.

**Tests.** `a_one_way_flow_survives_the_loss_of_udp_in_its_own_direction` and
`a_sender_notices_a_loss_of_udp_that_follows_its_periodic_test` in `ceview-tunnel`, which failed without the fix.

**Cost.** More tests of UDP on a lossy link. The table is for one simulated hour of a metered gateway behind NAT, before and after. An idle node
pays nothing.

| link | inbound traffic | MB | TLS dials |
|---|---|---|---|
| 40 ms, no loss | either | unchanged | 0 |
| 150 ms, 3% loss | 20 datagrams a second | 7.58, 7.58 | 0, 2 |
| 150 ms, 3% loss | 1 echo a second | 0.88, 0.88 | 0, 0 |
| 300 ms, 10% loss | 20 datagrams a second | 9.55, 9.90 | 65, 130 |
| 300 ms, 10% loss | 1 echo a second | 1.30, 1.39 | 18, 25 |

The megabytes exclude the handshakes of those dials.

**With an agent of 0.3.0 at one end,** a model tester still measured gaps from 3 s to over 25 s, as before this fix. No test covers that.
