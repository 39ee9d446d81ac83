# 500,000 full agents on real machines

## The question

On one machine of 32 cores, `freight-control-500000.toml` passes, but its nodes have no data plane and share the controllers' cores. It cannot say:

1. Does first contact finish with full agents? With 400,000 of release 0.4.0 it did not, and no run on one machine has reproduced that.
2. What is the p99 of a rule change when each controller has a machine and a network interface of its own?

Full agents need about 55 GB and over 70 cores when idle, and the scenario's probes several times that. The smallest cluster that we expect to carry it has
71 machines of 8 cores: a coordinator, 16 controllers and 54 for nodes.

## The run: enrollment collapsed

Commit 103c6f8d, seed 27011, three regions 30, 30 and 60 ms apart, and a limit of 20,000 open files for each process. The machines' network is a
userspace tunnel that carried about 12,000 packets a second into a controller and 23,000 out of it. We stopped the run after about two minutes, so
**neither question has an answer.**

| seconds | live nodes |
|---|---|
| 14 | 11,601 |
| 45 | 33,724 |
| 71 | 40,968 |
| 102 | 43,656 |

At the end 196,000 nodes had enrolled, and 150,000 of those counted as offline. What we saw on the controllers:

- The tunnel's threads were saturated, and the controller's own were not. `apply` took a tenth of a core or less.
- Each of the three that we sampled had about 4,100 half-open connections, had sent 320,000 to 570,000 SYN cookies, and was near its limit of open files. Only 600 to 2,700 of a
  controller's connections were uplinks, and about 5,000 nodes in all had a direct session. The rest never got that far.
- 14,690 proxies had enrolled, of which 8,528 were up. The scenario makes every server a proxy, and each keeps up to five uplinks and pings one every 150 ms.
- Some controllers lost their leader or stopped committing, and sent their nodes away.

At 70 s, 97,000 nodes had last been refused a connection, which we take for a proxy that was not listening yet. Another 139,000 had been closed, and 119,000 had failed
in a TLS handshake.

Our reading, which no experiment has confirmed: a node whose proxy is not ready dials the controllers itself, and repeats that at least every 2 s. Those attempts
fill the interfaces, so that the proxies cannot enroll or keep their uplinks, which sends more nodes the same way. Control-only nodes hid this, because they enroll
128 at a time and never fall back, and loopback has no packet limit.

What to try, on one machine with full agents and a low `controller_packets_per_second` that also limits what a controller receives:

1. A backoff for direct dials that keeps growing while controllers refuse, so that the fleet's rate of attempts is bounded by what they admit.
2. A node with `--control-proxy` that waits for its proxy for much longer before it dials directly, since it has no flow to protect yet.
3. Fewer pings and standby uplinks for a proxy with few sessions.
