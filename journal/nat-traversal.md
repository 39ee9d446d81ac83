# NAT traversal and the relay

## Problem

Gateways sit behind carrier NAT and change address as they drive. A server has to be able to open a
connection to one, and a new address may cost under 2 s. A metered gateway has about 0.5 MB a day
left after its control traffic, and directly reachable nodes should pay nothing.

The variants below are switches in commit 4285345 (`CEVIEW_VARIANT`), measured by `tests/data_plane`
with a 40 ms round trip and NATs that drop a mapping after 30 s.

## Reaching a gateway

These three were compared by arithmetic, and only the last was built:

| option | idle cost | objection |
|---|---|---|
| WireGuard keepalives to each peer | 207 KB a day for each peer, and a handshake every 2-3 minutes | grows with the peers, and keeps every tunnel allocated |
| ask the gateway over its control connection | none | the two ends can be on different controllers, so it needs a Raft entry or a second channel; two symmetric NATs need a relay anyway |
| one mapping to a relay | 207 KB a day | the first packets take a detour |

The relay doubles as the request to call back: the gateway answers the relayed handshake, and then
pings the server directly. A keepalive gets no answer unless something is wrong, which halves its
cost. A simulated day measured 207,360 bytes, before the standby relay doubled it.

## Authenticating to the relay

Tickets over the control connection would need new messages and a secret that all controllers
share. The replicated state already has each node's WireGuard key, so the node and the relay derive
a frame key by Diffie-Hellman. The relay's key lives only in memory.

The tag covers the sender's public address. A frame that is copied to another address is then
invalid, and the same check detects a rebinding: the relay refuses the frame, and the node asks for
its new address. The tag does not cover the payload, which WireGuard authenticates.

Applying a large Raft entry locks the state for hundreds of milliseconds. The relay never waits for
that lock, and repeats its previous answers meanwhile.

## Rebinding

Echoes every 20 ms, with the gateway's endpoint updates withheld from its peer, for three kinds of
server (public, port-restricted, symmetric):

| who sends first | without the stall check (`no-stall-check`) | with it |
|---|---|---|
| the gateway | 80-160 ms | 80-160 ms |
| the server | no recovery in the remaining 5 s | 540-680 ms |

A gateway that only answers has nothing to send once its mapping is gone. It now sends one message
when an inbound stream stalls. Doing that after every packet would double the bytes of a flow with
one packet a second, so the timeout is 1.5 times the last interval, and at least 0.5 s. That left an
idle gateway unreachable for up to 25 s, which `relay-failover.md` takes up.

## After a pause

A session lasts 180 s and a NAT mapping 30 s, so a direct path can be dead while its session is fine.

| variant | 27 bursts over all pairs of NATs |
|---|---|
| wait for the probe (`no-backup-path`) | 91 echoes lost in 3 bursts, gaps up to 700 ms |
| after 20 s of silence, send each packet on the relay too | none lost, gaps up to 200 ms |

Switching to the relay instead of copying was rejected: the scanners of a warehouse are all behind
NAT as the controllers see it, and their LAN has to work while the controllers are unreachable.

## What real NAT found

The first run with nftables failed. The server had several addresses and a wildcard socket, so it
answered the gateway's pings from another address than they were sent to, and the NAT dropped the
answers. The server took each ping as proof of a direct path, and lost its traffic until relayed
packets moved it back. Reproduced in virtual time, that lost 180 of 1,500 echoes. A ping now never
moves a tunnel off the relay; a pong or a packet does, because either shows that both directions work.

With that fix, `system_nat` keeps a checked TCP stream through a rule change, a rotation and a
renumber. Longest gaps, in a debug build on a loaded machine:

| topology | gap |
|---|---|
| public server, gateway behind symmetric NAT, rebound during the rotation | 44 ms |
| two symmetric NATs through the relay, one rebound during the rotation | 69 ms and 273 ms in two runs |
| two port-restricted NATs, by hole punching | 22 ms and 12 ms in two runs |
