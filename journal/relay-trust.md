# What a node believes about relays

Simulated figures are from `tests/data_plane/{floods,relay_trust}.rs`. Real ones are single runs on a loaded machine.

## A peer chose the relay

A node sent frames to whatever relay address a peer had published. A member that published a forwarder of its own got
valid frames from a server, because the forwarder passed on the real relay's key and the address that the relay saw. The
relay then moved the server to the forwarder, which received, and could drop, the server's traffic from every other node.

| option | objection |
|---|---|
| cover the relay's address with the tag | a relay behind NAT or a load balancer does not know the address that nodes use, and it needs a new frame |
| the controller refuses other addresses in `Endpoints` | it cannot know what a name resolves to at each site |
| publish the controller's index | a new stored field, which 0.2.0 neither writes nor keeps, so the last option is needed anyway |
| use only addresses that the node has resolved itself | built: no format changes, and the limit on links is gone |

These were compared by argument. The published address is now a hint that selects among known relays. If it matches none, as
with split-horizon DNS, a handshake goes through all of them. Peers' addresses had also hidden three gaps in a node's own
table: a failed lookup, a controller that moved, and a start without a controller. So a silent peer with an unknown relay
causes a new lookup, at most every 30 s, and a failed lookup keeps the previous addresses.

## Deliveries counted as proof

An initiation in a `0x85` frame from a relay's address skipped the cookie, and got a queue for the sender that it named.
Anyone who can forge a UDP source could so open any number of queues.

The first plan was a tag on each delivery. But a directly reachable hub, which is the target of a flood, has no frame key
with most relays, a restarted relay has a new key, and relays of 0.2.0 tag nothing. Each case needs an untagged path that is
safe, and once that exists the tag saves one round trip under a flood. So a delivery is now a claim, like a UDP source
address. The cookie covers the relay and the named sender, and travels back through the relay, which hands it only to that
node. Initiators of 0.2.0 already answer such a cookie.

| longest gap, with 10,000 forged deliveries a second | |
|---|---|
| a delivery is proof | 224 ms |
| it needs a cookie | 80 ms |

What remains: a forged delivery makes the node send a shorter cookie reply through the relay to the peer that it names.

## One queue for all fragments

Any sender could evict the 512 pending fragments. A queue for each source address would be defeated by forged addresses,
and a fixed queue for each peer is either too short for one fast flow or too large for 8,000 peers. A fragment now has to
name a session, whose random index only its peer knows. The limit stays shared, and evicts from the longest queue.

## A restarted standby

After all controllers restarted, a gateway registered at its new home at once, and at its standby only with its next
keepalive, up to 25 s later. If the home then froze, no relay could prompt it. Detecting the restart by the home relay's new
key fails when the node returns to another controller. So every new control connection also queries the standby. That costs
180 bytes, and 60 more if the relay has restarted. A keepalive alone would cost 60, but is not repeated if it is lost.

| rule change while the leader is frozen, 9 s after a restart; 150 metered gateways | p99 |
|---|---|
| 0.2.0 | 9.25 s |
| with the query, two seeds | 2.15 s, 1.73 s |

The first test of this passed without the fix, because it restarted the relays just as a keepalive was due.

## Descriptors

Relay connections and control connections took one budget in order of arrival. A fixed share for relays would waste
descriptors in a mesh without UDP, or be too large after a failover. The relay now closes its connections while less than
a reserve is free, unauthenticated ones first, and warns.
