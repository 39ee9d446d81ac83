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

## Only the replies lose UDP

**Found by** a later model tester: 19 of 24 TCP connections paused for 3.4 s.

**Causes.** TCP retransmits at 0.8, 1.7 and 3.4 s, so both ends have to be on the relay by 1.7 s.

1. The probe of a public peer waited for the retransmission at 0.8 s.
2. The replying end still received, so it noticed nothing until a packet came through the relay. Its own retransmission had left by then.

**Failed attempt.** With the first cause alone fixed, 7 of 12 connections on real processes still paused. The test's server answered every
repeated request, which TCP does not.

**Fix.** A second unanswered packet starts the probe's timer. An end that leaves a direct path sends a `FallbackNotice` through the relay, and
the other end follows at once. Release 0.3.0 takes it for a keepalive. All 12 connections of the tester's matrix now pause for 1.7 to 1.8 s.

**Tests.** The two `*_when_only_the_replies_lose_udp`. Both failed without the fix, and that of the reply also with the timer alone.

**Cost.** One relayed message for each fallback, and earlier probes of one-way traffic. The table is for one simulated hour of a metered gateway
behind NAT that sends to a public server, before and after. An idle node pays nothing.

| link | 1 echo a second, MB | 2 datagrams every 10 s, MB | 5 datagrams a second, MB | TLS dials of the last |
|---|---|---|---|---|
| 40 ms, no loss | 1.05, 1.05 | 0.20, 0.20 | 3.25, 3.47 | 0, 0 |
| 150 ms, 3% loss | 1.10, 1.10 | 0.22, 0.23 | 3.48, 3.51 | 1, 0 |
| 300 ms, 10% loss | 1.23, 1.23 | 0.24, 0.30 | 3.77, 3.99 | 23, 33 |

## An agent of 0.3.0 at one end

**Still open.** Gaps are 1.7 s to over 25 s, as before these fixes. Causes 1 and 3 of the first part are in that agent's own code, and it does not follow
a `FallbackNotice`. No change of the other end was tried. `an_agent_of_the_previous_release_falls_back_in_time_without_outbound_udp` is expected to fail.

**The case with an agent of 0.3.0 no longer applies.** Programs of 0.3.0 are refused, and the expected failure is deleted (`../frozen-state-machine.md`).
