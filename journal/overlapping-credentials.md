# Overlapping credentials

## Problem

A key or an address cannot be replaced on 40,000 machines at one instant. For some time, part of
the fleet knows only the old value. Either both values work during that time, or traffic stops.
Two questions follow: how do both work at once, and when may the old one go?

The first question is not academic. With two nodes changed directly and a probe every 10 ms,
Debian 12's wireguard-go (0.0.20220316) lost 1.0 to 5.0 s of traffic when the two ends got a new
static key one second apart. Nebula 1.6.1 rotated without loss, but a renumber with restarts one
second apart had not recovered after 19 s. Both lost open TCP connections with the old address.

## What existing systems do

This comes from reading source code and documentation, except for the two measurements above. For
RFC 4192 only the abstract was read, and the DNSSEC timings are as BIND implements them.

| system | overlap | the old value goes when | weakness for this fleet |
|---|---|---|---|
| WireGuard, session keys | Previous, current and next session per peer | A timer expires. The responder starts sending only after it has received under the new key. | None; this is the model to follow. |
| WireGuard, static key | None: one key per device | At once | Every peer with the old key is stranded, and gets no error. |
| Tailscale, Headscale | None: a peer record has one node key | At once | Nothing reports which map a node enforces. Headscale renumbers by editing its database while stopped. |
| NetBird | None for addresses | One transaction reassigns every peer | Each client restarts its engine. |
| Nebula | A bundle of authorities, and a second tunnel beside the first | The operator removes it | Nothing checks that a step reached every host. A changed address needs a restart. |
| Cilium, IPsec | Numbered keys; a pair uses the new one once both have it | After five minutes | A node slower than the timer drops packets. |
| SPIRE | An authority is prepared before it signs | At fractions of its lifetime | Time stands in for knowledge of the agents. |
| DNSSEC | Publish the new key, then sign with it | Cached records have expired | The same, but resolvers cannot be asked. |
| IKEv2 in strongSwan | The inbound key is installed before the outbound one | Shortly after the old association is deleted | Covers one pair, not a fleet. |
| IPv6 renumbering (RFC 4192) | Both prefixes on each interface | The operator removes it | A procedure for people, not a protocol. |
| ZeroTier | Membership certificates match within a time window | Their timestamps differ too much | Two equally stale members still talk. |
| OVN | Not credentials, but each chassis reports the configuration number that it reached | The minimum reaches the target | One dead chassis blocks it indefinitely. |
| CockroachDB schema changes | Two versions at most | Every lease on the older one is released or has expired | A dead node delays each step by a lease. |

None of the mesh VPNs here gates a fleet-wide change on acknowledgements.

## Options for ending the overlap

1. **A timer** (Cilium, SPIRE, DNSSEC). It needs no feedback. But a gateway is offline for hours, so
   a short timer strands it silently, and a long one keeps a leaked key valid for no reason.
2. **The operator** (Nebula, RFC 4192). Nobody can check 40,000 machines by eye.
3. **Every node acknowledges** (OVN). Exact, but about 2,000 gateways are offline at any time, so
   such a barrier would never open.
4. **Acknowledgements from those who use the value, bounded by a lease** (CockroachDB). Exact in
   the common case, and finite in the worst.

## What Ceview takes

- **Accept before use**, from DNSSEC and IKEv2. Both a rotation and a renumber have an accept step,
  then a switch, then a retirement.
- **Confirm before moving traffic**, from WireGuard's session slots and Nebula's second tunnel. The
  old session carries packets until the new one has worked in both directions (R11).
- **Two static keys on one socket.** A handshake's MAC1 is keyed by the receiver's public key, so
  the receiver finds the right key with one cheap check and the wire format stays WireGuard's.
- **Option 4, per key owner.** Peerings are replicated state, so the controller knows who uses each
  key. An offline truck holds its own key and those of its few peers, and no others (R12). The
  switch does not wait for it at all, because it joins a later wave.
- **An explicit end.** A node that misses the deadline is cut off by a generation, is listed as
  such, and resyncs by itself (R18). Its own lease has a limit (R17), which ends the case of two
  stale nodes that ZeroTier's relative timestamps leave open.
- **A control connection outside the mesh.** Cilium documents a lock-out when a new key has to travel
  through the tunnel that it replaces, and innernet covers the same race with a five-second sleep.

## What none of them offered

An open TCP connection is bound to its addresses, so in every system above an overlap of addresses
only postpones its end. Ceview tracks a flow by peer and ports, and translates addresses at the edge
of the tunnel (R16). Address literals in rules go stale for the same reason, so a renumber rewrites
them (R10).

## Cost

A renumber or rotation that involves an offline gateway stays open for hours, with both values
valid. That is why the three kinds of change do not wait for each other (R6), and why a change
reports `enforced` separately from `complete`.
