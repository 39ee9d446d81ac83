# Devices: hosts without an agent

## Problem

Printers, cameras and dock doors cannot run an agent. The only way to reach one was a second agent with `--expose`, which cost a process and
18 MB for each device, had no standby, and kept the mapping in flags. A device has to be a node for rules, DNS and all three transitions, at sites
that share one LAN prefix, with failover in 2 s, 1,000 devices on a gateway, and a fleet of 500,000.

## Who is the node

| option | promises | failover | cost |
|---|---|---|---|
| A. The gateway's own node stands for its devices | The filter, the peerings, the open-flow search and each gate assume one subject for each tunnel and each acknowledgement. All would need a second case, and a new proof | Peers choose among gateways, so every agent needs the new release first | Least: one session for each site |
| B. Each gateway runs a node for each device, and both are peers at once | Gates work as they are. Addresses, names, retags and renumbers have to fan out to twin rows | No controller needed, but peers must route one address to two nodes, which 0.4.0 cannot | Twice the nodes and peerings |
| C. Two gateways share one node's keys and disk | A private key leaves its node, and the standby is an exact copy, so each failover holds removals for a lease (R33) | Fast | One node |
| D. One active gateway runs an ordinary node for each device. A standby enrolls it again with new keys, as a new instance (R28) | Unchanged. The old gateway is an earlier instance, which the gates already count | Needs a controller. Peers of 0.4.0 see only a `SetKeys` | One node: 500,000 devices cost what 500,000 agents do |

D was built. A to C were rejected on paper and have no measurements. D touches no gate, filter or handshake, and "the generation is the lowest of
the leased gateways" is the existing rule for earlier instances. Its price was that an isolated site could not fail over, which
[a copy on the standby](gateway-failover.md) has since removed.

A first version of D used `token create --replace` for the takeover. That gives the device a new node ID, drops its peerings, and saves one
revocation for each device: 1,000 changes for one failover. `take_over_device` keeps the ID and the peerings, so open connections also survive.

[A stock WireGuard client](wireguard-clients.md) is a second `DeviceLink`: the node and the takeover stay, and only the last hop differs.

## Who is active

The controllers decide, so two gateways never both hold valid keys. The LAN only detects the failure, because a controller needs 10 s for that.

- A claim counts only for the gateway's current assignment revision, so a late one cannot undo a later takeover.
- Only a gateway that has heard an active one may take over. Otherwise a `via` that selects two sites would send one site's traffic to the other's
  192.168.1.40, and the two would take over from each other for ever.
- A standby claims only after a device has answered its ARP probe. Otherwise a gateway whose LAN cable is out, and whose uplink is another one,
  would take the group back.
- The groups of one router address share that test, and [move together](bugs/groups-split-between-gateways.md).
- A gateway that is revoked keeps its devices' private keys, and a node that is only cut off can resync. So those keys are replaced by hashes, for which
  nobody has a private key. That needs no check in the admission.

A failed uplink first stopped the devices for 18 s, or 53 s with `--metered`. The beacon said "connected" until the control connection's own timeout,
and the standby then counted 10 s more. The beacon now changes when a heartbeat is 1.5 s overdue, and the standby counts 5 s, which covers a redial.
It sends a heartbeat of its own meanwhile, because both gateways can be behind the failed link, and its claim would arrive after that link's return.
A takeover within 2 s would need several heartbeats a second, and would follow each failure of a controller, so it was not built.
[UDP probes of all controllers](gateway-failover.md) later did it.

## The last hop

| option | why not |
|---|---|
| A TUN device, `ip_forward`, routes and nftables | It shares the routing tables with `--tun`, and a host that forwards sends the packets out in clear text once the agent has stopped |
| Masquerading behind the gateway's address | It needs no route on the device, but hides the peer's address, and lets no device open a connection |

The gateway is a router in user space on two packet sockets, with a MAC address that moves with the router address, as in VRRP. The kernel
ignores those frames, so nothing is forwarded without the agent.

## Measurements

All on a shared 32-core machine at a load average of 60 to 130, in namespaces, three runs each.

| change | before | after |
|---|---|---|
| Merging the TCP segments toward a device into one frame (development build), Gbit/s | 0.47, 0.35, 0.60 | 1.27, 1.18, 1.22 |
| Recording a takeover's generation after its publication: time until the last of 1,000 devices answers, s | 5.0, 5.3, 4.4 (release build) | 1.7, 2.1, 1.6 (development build) |

I first put the slow takeover down to 1,000 TLS handshakes on a loaded machine. The log showed `Unavailable` instead. The loss of a key makes the enrollments
stale that were validated before its node enrolled (`late-proposals.md`), and a takeover set that generation before it dropped the old key. So each
batch made the next one stale, and its nodes backed off.

A takeover of one device takes 0.52 to 0.69 s, nearly all of it the 0.6 s without a beacon.

## Mistakes found by review

- The revocation of a gateway was `complete` while an offline peer still accepted its devices' keys. It now awaits those peers.
- A takeover shared its generation with the other enrollments of its entry. A replacement among them publishes at once, so a peer could get `SetKeys`
  for a node that it had just dropped. Takeovers now have a pass and a generation of their own.

## Not covered

The model check has no gateway. The simulation has two, whose claims a script decides (`simulation/devices.rs`), and `tools/promise_check/devices.py`
kills real ones. Neither has a handover of copies, which has [a model check of its own](client-key-retirement.md#the-handover-of-copies) and system tests.

## `live` while a device is switched off

`live` says that a node holds a lease and acknowledges changes, and a device's node does both while the device is off. No change was built, so this is an argument and not an attempt.

| option | problem |
|---|---|
| List a silent device as `offline` | The gates, forecasts and deadlines treat `offline` as a node that enforces no new rules, which would be the wrong answer instead. A new client is silent until it has its file, and scripts load that once it is `live` |
| Stop a silent device's node | Its first packet would wait for a lease, and fail in an outage |
| A separate field | It would be right, and is a new feature: the gateway has to probe each device all the time, and each sleeping phone becomes a log entry. `ceview doctor --node NAME` asks for the same on demand |
