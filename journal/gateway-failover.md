# A takeover with a failed uplink, an offline peer, or no controller

## Problem

The first [takeover](devices.md) had three gaps. A failed uplink stopped the devices for 7 to 33 s. A peer without a controller lost them, because it
lacked their new keys. And a site without a controller could not fail over at all.

## A failed uplink

Faster heartbeats would cost each controller a TLS record for each, and cannot tell a dead uplink from a dead controller. The active gateway instead sends a
62-byte query to one relay every 200 ms, and to all of them every 100 ms once one is unanswered. Its beacon says so after two unanswered queries, and the standby then
probes too. It claims once it has had 300 ms of answers and the other one 600 ms of silence. A standby whose own probes have failed in the last 10 s does not, because after a shared outage either gateway
can notice the return first. That did not cover a standby's first outage: its probes had never been answered, so their failure did not count. A model's test
saw the resulting takeovers, which reset the connections between devices.

That is 5 x 2 x 90 bytes a second, or 78 MB a day, so `--metered` does not probe.

## An offline peer

| option | why not |
|---|---|
| Announce a standby key for each device in advance | Every record grows, and a peer of 0.4.0 ignores it |
| The standby takes over with the same keys, as a moved disk does | The controllers refuse it for 10 to 17 s, and the old gateway can take the node back |
| **The standby enrolls with new keys, and also listens on the old ones** | Chosen |

A node that resyncs already keeps its old key until its peers have the new one (R12), so the state machine needed one argument. The standby fetches the
private keys over a WireGuard session on TCP, between process keys that the controllers distribute. If its mirror is stale, the repair for a lost key drops the
old key at the cost of one resync.

The price is that a standby holds valid keys. Its revocation therefore invalidates them, without a cut-off, so connections survive.

## No controller

| option | why not |
|---|---|
| Twin nodes, one on each gateway (option B of [devices](devices.md)) | Twice the nodes and peerings, and every peer must route one address to two nodes. A dead standby would hold every removal open |
| Mirror each generation before the device acknowledges it | It adds a round trip to each rule change. A dead standby again holds removals, or else may start with old rules |
| A mirrored disk with `offline_start_tags` | Every removal stays provisional for a lease |
| **Hand over copies once both gateways have lost their controllers** | Chosen. It costs nothing while a controller is reachable |

A copy has the original's view, lease and fencing token, so to the controllers the two are one instance. That is true as long as neither acknowledges
anything. So the active gateway closes its nodes' control connections before it exports them, and a copy never dials. When a controller returns, the standby
discards the copies and the originals resume. Without the standby's word, the active gateway claims its own group, and the new term counts the copies as an
earlier instance (R28). A file records the handover, so that a restart does not resume the originals. No gate changed.

What remains is the time until the handover: a gateway that fails together with the uplink leaves no copies. Twin nodes are the design that would close it.

## UDP flows

A stream under a one-way rule stopped at a takeover, because the new gateway did not know who had opened it.

| option | why not |
|---|---|
| Ask the peer, as for TCP | No socket confirms the answer, so a peer could call any datagram a reply and reach any port of the device |
| Tickets that the peers keep | Their times belong to one machine's boot, and each flow would cost its peer a message |
| **The mirror has each device's newest 32 UDP flows** | Chosen. The active gateway already reads every node once a second. A flow of the last second is still lost |

## A metered gateway's uplink

A gateway whose devices are idle gets no event when its uplink fails, and a peer's first packet does not reach it. To notice that within 2 s, it has to exchange a datagram about every second, which is
15 MB a day at 90 bytes each way. Probes that only follow unanswered traffic would help the devices' own connections. They were not built, because a one-way stream is unanswered all day.
