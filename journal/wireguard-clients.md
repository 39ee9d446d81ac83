# Stock WireGuard clients

## Problem

Android scanners and Windows machines cannot run an agent, and can run the official WireGuard app. That app has one static file: one key, one address,
fixed routes, and for each route one peer with one endpoint. A renumber must need no new file, a rotation must overlap keys, and two gateways should fail over.

A client is a second `DeviceLink`, so its gateway runs an ordinary node for it ([devices](devices.md)). The client's key covers only the last hop.
The options below were compared on paper. Only the chosen ones were built.

## Routes after a renumber

| option | why not |
|---|---|
| `AllowedIPs = 0.0.0.0/0` | The gateway is no exit node, so the phone loses the internet |
| All private ranges | It captures the company's other networks, including the device management that delivers the next file |
| Refuse a renumber to a range that some file lacks | Safe, but it is a new file for each renumber |
| An alias for each node ID | 198.18.0.0/15 has 131,072 addresses for 500,000 nodes, and an alias needs the view for each new flow |
| **An alias for each address outside the file's routes** | Chosen. A client cannot dial a literal address of the new range until its next file |

The alias is a hash of the address, with probing. A standby rebuilds the table from the peers in its view, so connections survive a takeover. Two addresses
of one /15 never collide. The first plan was the low 17 bits alone, but a renumber keeps host offsets, so every address would have collided with its successor.

## The gateways' key

The file has to name the gateway's key before any gateway may be running, and a standby needs the same one.

| option | why not |
|---|---|
| The gateway node's own key | Each rotation and each takeover would need new files |
| A key for each client | An initiation does not say whose it is, so each costs up to 4,096 MACs |
| A key that the first gateway generates and passes on | It is lost with the last gateway, and then every client needs a file |
| **A key for each group, in the replicated state** | Chosen. The controllers can already impersonate any node, and sessions keep their forward secrecy |

A revoked gateway keeps that key. No design removes this without a new file, so the group gets a new key for later files, the gateways serve both, and
`node show` marks the clients that have the old one.

## Rotation

The node's keys rotate as usual. A set of awaited clients beside the rotation holds only `complete`, in `mesh/clients.rs`. Holding `enforced` would make
`key rotate --all` block for days. An automatic rotation awaits no client, because nobody would be there to write files.

The confirmation is the first transport packet on the new key. The initiation alone could be a replay. The gateway drops the old key before it reports, so the
report can complete the rotation. At the deadline the node's keys are invalidated too, so the peers refuse a client whose gateway is offline.

`new_wireguard_key` is a column of its own. If a different `wireguard_key` meant "next key", importing last month's export would make the retired key valid again.

## Failover

A client notices a dead session only after 15 s, so the standby has to initiate, at the endpoint that it has [mirrored](gateway-failover.md). Answering from
the standby's own address would work for `wg-quick`, but the apps for Android and iOS disable roaming. So the clients send to the router address, and the
gateway reads and writes their UDP on its packet socket, with segmentation offload.

The official apps send every DNS query to the tunnel's server. The server for LAN hosts refuses other domains, which would have cut a phone off from
every website, so the one for clients forwards them.

A model that tested the guide found that a standby accepted a retired key again after a takeover without a controller. The mirror now has the confirmed keys.
Each gateway also stores them until an assignment has the new key as the current one, because a restart during the outage lost them too.

## Handshakes around a key change

The rotation test once had a gap of 5.2 s, which is a client's retry time. Reading the code showed two initiations that the gateway dropped. Which of them
caused that gap is not known.

- An initiation can arrive before the assignment that has its key. The gateway now keeps the last 256 with an unknown key, and tries those of the last 5 s
  again with each assignment.
- wireguard-go rounds its timestamps down to 2^24 ns, about 17 ms. A client that initiates twice in that time, as it can while `wg setconf` replaces its key and
  its peer, had the second initiation refused as a replay. The gateway now tells a replay by its ephemeral key, which is authenticated.

## Throughput

With two cores, a gateway carried 0.74 to 0.98 Gbit/s for a stock client, and wireguard-go 0.38 to 0.46: 1.7 to 2.2 times as much in the six pairs of runs.
For each CPU second it carried 2.9 to 3.7 times as much, and it used under one of its two cores. So the client's own wireguard-go is probably the limit.
That is Debian's release of 2022, which has no segmentation offload. A newer one was not measured.

A later run tested that guess with four clients. Ceview went from 0.60-0.75 to 1.66-2.70 Gbit/s, and wireguard-go only from 0.39-0.45 to 0.43-0.51. So
wireguard-go's gateway was saturated by one client, and Ceview's was not. A profile with four clients has 25 to 27% in the two ciphers, 38 to 44% in the kernel,
4 to 6% in copies, and no other function above 2.2%. Nothing in it would double one client's rate, so the path was left unchanged.
