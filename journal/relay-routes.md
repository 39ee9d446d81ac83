# Reaching a relay without UDP, or in another address family

Simulated figures are from `tests/data_plane/underlays.rs`, with 20 ms for each hop.

## Problem

A node whose network blocked UDP was `live` and carried nothing. So was an IPv6-only node, and a node with
both families published whichever one its control connection had happened to pick.

## TLS

| option | objection |
|---|---|
| frames on the control connection | a generation waits behind bulk traffic in the same byte stream, and only one relay is reachable |
| one connection, and relays that forward to each other | a second protocol between controllers, which a partition of theirs would break |
| one connection for each relay in use, with the frames of UDP | built: the standby, the failover and the authentication all stay as they are |

The controller reads the ClientHello without consuming it, and moves a relay connection to the relay's
runtime before the handshake. What remains shared is the queue of the node's own link, as for a direct tunnel.
With real processes, a saturating download and a 32 KB queue, `policy apply` took (one run each, loaded machine):

| downlink | tunnel | goodput | median | worst |
|---|---|---|---|---|
| unlimited | TLS | 887 Mbit/s | 0.04 s | 0.04 s |
| 1 Mbit/s | TLS, Reno | 826 kbit/s | 0.22 s | 1.06 s |
| 1 Mbit/s | TLS, BBR | 853 kbit/s | 0.08 s | 0.16 s |
| 128 kbit/s | TLS, Reno | 100 kbit/s | 1.46 s | 2.03 s |
| 128 kbit/s | TLS, BBR | 92 kbit/s | 1.01 s | 1.90 s |
| 128 kbit/s | direct UDP | 99 kbit/s | 1.95 s | 2.07 s |

So the relay asks for BBR, where the kernel permits it.

A directly reachable server sends no keepalives, so no relay knew where it was. Registering every server
would cost each a keepalive a second. The relay now delivers to the published address instead, which also
works for servers of 0.1.0 at their home relay.

Silence alone never proves that UDP is blocked, because the relay may be down. A query takes UDP twice,
then also the other family and TLS, and the node uses the route that answers. With 3% loss, a 300 ms round
trip and a dead peer that caused a check every 2 s, ten simulated minutes had no move to TLS.

| UDP stops during 20 ms echoes | gap |
|---|---|
| at the client | 1.56 s |
| at a server behind NAT, which its controller prompts | 1.74 s |
| at a directly reachable server, first version | until its next periodic check: 30 s, or 10 min if metered |
| the same, with a check when inbound traffic stops | under 5 s |

Letting clients prompt such a server through every relay would be faster. It was rejected because a dead
hub's 8,000 clients would then derive 40,000 relay keys.

## Rotations

The first run of `freight-field.toml` at 40,000 nodes failed: in the rotation, one gateway's flow had no reply
for 5 s, with no injected loss. Smaller runs did not reproduce it, so the cause is inferred from the code. Each of
a rotation's four key events erased the frame keys, and relayed packets then waited for a derivation that
queued behind the rotation's handshakes. A key now stays in use until its successor is ready, which also cuts
the derivations of a node behind NAT from eight to two.

The second run had 1,311 gaps of 4 to 7 s, on hosts at 90% of their CPU during the rotation, and none on a 20 ms
flow. Local runs with too little CPU showed one mechanism that only slow flows have: the relayed copy of a probe
arrived late and moved the tunnel to a relay (6,821 times), where packets expired while they waited for a binding
(2,399). Such a copy now moves only a tunnel that is itself probing. Whether that was the cause is not proven: no
smaller run had such gaps, and the next build also postpones probes on a busy host.

All five runs had 40,000 nodes on ten machines of 6 cores, and five controllers of 4 cores:

| seed | build | violations | p99 of the worst rule change |
|---|---|---|---|
| 1401 | first | 1 | 790 ms |
| 1402 | frame keys kept; new WireGuard engine and scheduler | 1,311 | 2,275 ms |
| 1403, 1404, 1405 | late probes ignored and postponed | 0, 0, 0 | 761, 995, 794 ms |

## A clock that goes back

A relay took the frames of a node that had restarted with an earlier clock for replays, for 90 s. It now accepts
them from the same address at once, and from another after 30 s of silence. That is longer than the interval of
UDP keepalives, so a replay still cannot move a node that uses UDP.

## Families

A relay is the set of addresses of its controller's name, and each node picks its own. IPv4 is preferred:
a query over IPv6 finds no NAT, and IPv4-only peers would then get only a private address. A node that
reaches its relay over IPv6 keeps a mapping open like one behind NAT, since a stateful firewall is the norm
there and no query can detect it.

## Failing nodes

A silent peer is usually an offline truck. Reporting silent peers for the API to filter would cost Raft
entries at each dropout, so the node asks its relay whether the peer is live. A metered peer stays `live`
for 60 s after losing its signal, which sets the 70 s after which that counts. A relay that is silent
while its own controller answers needs no such wait, and counts after 8 s. Neither counts while more
tunnels work than fail, so a hub is not blamed for one gateway.

Relay handshakes need no admission limit of their own. A controller on one core answered 13,600 simultaneous ClientHellos, a third of
40,000 nodes, in 0.9 s and with 192 MB. In nine such runs on one to eight cores, no UDP query waited longer than 0.13 s.
