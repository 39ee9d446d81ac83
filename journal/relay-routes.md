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
runtime before the handshake.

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
