# A failed relay, and an idle gateway with a new address

Real figures are from `system_nat`: nftables NAT and no delay, one run each on a loaded machine.
Simulated figures are from `tests/data_plane/relay_failover.rs`.

## Problem

A node behind NAT was reachable at one relay, that of the controller it was connected to. When that
failed, a relayed tunnel had to wait for the control connection: detection, a redial, perhaps an
election, and a commit of the new endpoints. No test covered it. The new one holds a TCP transfer between
two symmetric NATs and signals the controller that relays it:

| longest gap | 0.1.0 | with a standby relay |
|---|---|---|
| killed | 1.14 s | 0.16 s |
| stopped | 3.03 s | 0.72 s |
| killed, metered nodes | | 0.06 s |
| stopped, metered nodes | | 0.68 s |

The test ends at its first failure, so 0.1.0 has no figures for the later rows. Another run of it failed
with a gap of 27 s, in a case that was not recorded. A kill is quick when it is not the leader that dies:
the connection is reset, and the redial wins the race.

## Options

| option | objection |
|---|---|
| redial as soon as relayed traffic stalls | needs a majority and a commit, and a leader that goes silent takes over 3 s to replace |
| both ends try other relays when traffic stalls | the receiver of a request cannot tell that it is missing one, and its NAT admits no relay that it has not contacted |
| publish a second relay in `Endpoints` | changes a stored and a wire format, and each new standby is a commit |
| a mapping at every relay | 207 KB a day for each controller |
| one standby, which senders find by trying every relay | built: 242 KB a day, and no new format |

A keepalive gets no answer, so a standby could be dead for weeks before it is needed. A query every
10 min checks it. A simulated metered day has 449,220 bytes, and 597,780 if no standby answers at all.
With 0.83 MB of control traffic, that is 1.28 and 1.43 MB of the 1.5 MB budget.

Only the second round of a probe goes to every relay. One-way traffic causes a first round twice a
second, and would otherwise pay for all of them.

TCP retransmits at about 1, 3 and 7 times its timeout, and a probe used to start only with a packet that
was sent 0.5 s after the first unanswered one. With a round trip of 100 ms, that arithmetic gives a
repair just after the second retransmission, and a gap of 2.1 s. So a probe to a peer behind NAT now
starts on a timer, and the next packet after each round takes every path. Resending the last packet after
the repair was rejected: a rule may have been revoked in between. That objection also applied to packets
that wait up to 1 s for a relay's key, so a rule change now discards them.

| simulated gap, with no controller | 5 ms a hop | 25 ms | 45 ms |
|---|---|---|---|
| echoes every 20 ms | 0.67 s | 0.95 s | 1.23 s |
| one request with TCP's backoff | 0.68 s | 1.00 s | 1.32 s |
| first request after a pause with a session, repeated after 1 s | 1.02 s | 1.10 s | 1.23 s |
| first request without a session | 0.25 s | 0.45 s | 0.65 s |

## An idle gateway with a new address

Nothing passes a NAT before the gateway has sent through it. So the question is what can make it send.

| what changed | signal | idle cost | real | simulated worst case |
|---|---|---|---|---|
| the gateway's own address | a netlink notification | none | 0.41 s | |
| only the UDP mappings | a message on the control connection | none | 0.81 s; 22.5 s in 0.1.0 | 1.08 s |
| all mappings, not metered | a keepalive every second | 5.2 MB a day | 0.61 s | 1.56 s |
| all mappings, metered | a keepalive every 12.5 s | the standby's | | 13.56 s |

`nat-traversal.md` rejected the control connection because the two ends can be on different controllers.
That was wrong: the gateway's home relay is its controller, so the relay can post to its mailbox with no
Raft entry. We first meant the relay to infer the need from unanswered frames, but the last ACK of every
exchange is unanswered. The sender now says so, with an empty frame. The controller then sends a heartbeat
that nobody asked for. Version 0.1.0 ignores both.

The last row is a physical limit. The whole remaining budget of 0.22 MB would buy one keepalive every
8 s, and 2 s needs about one a second. Staggering the two keepalives that are paid for anyway halves the
25 s. By arithmetic, 38,000 unmetered nodes behind NAT send five relays 7,600 keepalives a second each;
that load was not measured.
