# One frame for each proxy

## Problem and roofline

A proxy shared packets among its nodes, but each node still had its own task, timer and TLS record on the controller. A rule change cost
a proxied node 105 bytes and 0.14 packets, and an idle one seemed to cost 36 µs a second (`control-plane-baseline.md`). A proxy must stay
unable to forge, skip, read or acknowledge.

The least work for a node is one keyed hash in each direction, about 0.15 µs together, and a few cache misses. The least for a proxy is one
packet and one TCP acknowledgement. With about 600 proxies for 40,400 nodes, that is 0.03 packets for each node.

## Design

Short records are a layer below the messages. A codec at each end turns them back into `Update`, `Current`, `Ack` and `Heartbeat`, so `Session`,
`Node` and their timers did not change, and R30's detection is the code that it was. `docs/protocol.md` has the format.

| choice | alternatives, none of which was built |
|---|---|
| A key for each frame, masked for each node in 16 bytes. A commitment to the key makes those bytes the authenticator too | Class keys with a 12-byte tag save 4 bytes, but need distribution, and replacement when a member leaves. A wrapped key beside a tag takes 28 bytes |
| One order over TLS and short records, by counts in the mask and a `ShortRecordCount` in TLS | With only the previous generation in the tag, a proxy could drop an update and pass the next `Current` in TLS. The node would believe that it is current |
| A node sends short reports only once its other messages are answered | A count of TLS messages in the MAC cannot be checked while the controller is not reading that session |
| Each short report repeats the newest acknowledgement | Otherwise a proxy could withhold one in TLS for ever, and pass the heartbeats |
| The XOR of MACs, with single MACs after a mismatch | Single MACs alone cost 17 bytes for each node, or 12 packets for a proxy with 1,000 |
| Support is announced in the unused value of `Open`, and enabled for each stream | A second ALPN name would let a client without a session make the proxy send reports |

The first draft closed a session when a report with only its stream failed. That report can follow one that waits for its split, so one faulty
node could have closed an honest one's session. Every failed report is now split first.

## Gains

`scenarios/proxied-control-40000.toml`, in release builds on 16 reserved cores of a busy virtual machine. **The nodes are control-only**, beside 402 full agents.
Figures are for each node, summed over three controllers. Idle time is that of the threads in 9 s of the warm-up, in µs a second. The report's own `warm-up`
entry is no measure of it here, because it includes about 2,400 bytes for each node that do not grow with its length.

| build | idle: sessions | idle: uplinks | wake-ups of uplink threads a second | rule change: packets | bytes | all CPU, µs |
|---|---|---|---|---|---|---|
| before, b4dd6330 | 5.4 | 9.3 | 7,570 | 0.141 | 105 | 18.0 |
| short records, and one task for each proxy | 2.6 | 8.9 | 7,560 | 0.073 | 20 | 12.4 |
| also uplinks in rounds | 3.6 | 4.8 | 920 | 0.068 | 20 | 11.8 |

These are single runs, and the last had a machine that was 1.5 times slower, by its Raft threads. Short records and the single task were not measured apart.
Three alternating runs followed. Their new build also has the sets in the log, which account for 1 µs of the last column:

| build | idle: sessions | idle: uplinks | rule change: packets | bytes | all CPU, µs |
|---|---|---|---|---|---|
| before | 5.1, 4.6, 5.8 | 11.8, 13.9, 13.1 | 0.138, 0.150, 0.148 | 105 | 16.9, 19.7, 19.1 |
| after | 2.9, 2.7, 2.4 | 4.3, 4.3, 4.2 | 0.061, 0.062, 0.062 | 19 | 11.7, 11.2, 10.8 |

"All CPU" includes the policy, Raft and 170 ms of idle work. Over 50 changes, less idle, the session and uplink threads took 10.3 µs before and 5.3 after, in one run
each on a slower machine. A rule change took as long as before, about 170 ms, because the lab's nodes need 10 µs each in both builds.

**The aims were 2 µs a second, 0.02 packets and 1 µs for a change. All three are missed.**

- **The wrong guess was that heartbeats are the idle cost.** They were under a quarter of it. Pings were more than twice as much: about 600 proxies send 4,000 a second, and each
  woke one or two threads of a shared runtime. Raft, `apply` and the lab's polling took another 8 µs, which is mostly fixed.
- An idle uplink thread now sleeps 8 ms between rounds, and is prompt for 250 ms after any other message. That needs no change in proxies. Aligning their pings
  would, and was not built. About 35 µs remain for each ping or frame, in system calls and cold memory.
- The next step would be fewer pings. A third of these proxies carry two sessions, and ping 13 times as often as those would send heartbeats. That changes
  the failover times, and was left.
- About 0.02 of the packets are the pongs of the 170 ms. The others are near the 0.03 above, so 0.02 needs 100 nodes for each proxy.
- The profile of the session threads is led by the first access to a connection and to its mailbox, not by BLAKE3. Keeping the codecs of a proxy in one array, and delivering one
  notice to the whole proxy, would remove most of that.
- Direct sessions are unchanged. Each heartbeat still wakes a task and makes two system calls.

The pacer counted a fraction of a packet for each proxied session. A proxy with two sessions thus counted a seventh of its packet. It now counts whole packets for each write, and a
shared delta once. The effect on drops was not measured.

## Metered gateways

`scenarios/metered-day-proxied.toml`, one run each, control traffic only:

| | MB a day |
|---|---|
| before, with a heartbeat every 2 s | 10.85 |
| a heartbeat every 23.4 s, and 2 s after each report | 1.10 |

Relay keepalives add about 0.5 MB (`docs/data-plane.md`, by subtraction). The headers of TCP and IP are most of the cost, so only fewer heartbeats help.

**This is `--sparse-heartbeats`, and it is off by default, which misses the aim.** R30 bounds a hostile proxy to 5 s even when no check request arrives, and
`a_proxy_delays_a_rule_change_for_less_than_five_seconds_without_check_requests` fails with it on. One segment and its acknowledgement every 5 s are already 1.8 MB a day.
Spacing heartbeats only while a relay has answered recently would narrow the gap to the time just after that path fails. That test blocks the path at the moment of the change,
so it would still fail. This was not built.

A proxy could also close a sparse session toward the controller alone. The node would be offline after 10 s, and an offline node gets no check requests. A replica
now sends three to a metered node whose proxied session has ended, unless it has moved.

## Tests

The simulation runs the production codecs, merger and `ProxyWatch`, and still leaves out the multiplexer. Its proxies alter, skip, repeat, replay and reorder records,
add a node to reports, repeat and drop reports, corrupt one node's MACs, and hide a close. The lab's hostile proxies only delay, corrupt and close.
