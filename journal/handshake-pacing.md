# Pacing handshakes

## Problem

Rotating every key replaces 100,000 tunnels. A handshake costs each end 0.3-0.4 ms, and the hub with
8,000 tunnels has one thread. Each unnecessary handshake delays the rotation, and a hub that does
them all in a row stops forwarding for seconds.

The variants below are switches in commit 4285345 (`CEVIEW_VARIANT`), measured by `tests/data_plane`
in virtual time.

## One handshake for each tunnel

A hub with 150 leaves takes 10 ms for each step, so it needs 3 s like a real one with 7,500. The
nodes switch in three waves, 1 s apart.

| variant | initiations for 150 tunnels |
|---|---|
| either end initiates when it sees a switch (`both-initiate`) | 394 |
| one end initiates, as soon as either key is switched (`no-deferral`) | 200 |
| the leaf initiates, after both switches (`leaf-initiates`) | 150 |
| the hub initiates, after both switches | 150 |

The guess was that leaves would flood the hub with retries. They did not, because retransmissions
are free (below). The hub initiates anyway: it then has only as many handshakes in flight as it can
finish, whereas 8,000 leaves would send 8,000 datagrams at once into the socket buffer that its
traffic uses. The simulated network has no socket buffers, so that effect is argued and not measured.

The ends find out who is busier from the peer counts in their pings. The number of active tunnels
would be more exact, but it is near zero when a hub's first sessions are set up. The other end takes
over after 3 s plus 1 ms for each peer of the hub, in case the hub's view is stale.

## Retransmitting the same bytes

WireGuard computes a new initiation for each retry, every 5 s. P3 needs a retry at least once a
second, and a server can have thousands of offline gateways. Ceview repeats the same 148 bytes for
4 s. The responder recognizes a copy by its hash, and ignores it while the first is queued or repeats
the stored response.

| variant | initiations computed in a 700 s outage | gap beyond the outage |
|---|---|---|
| a new initiation for each retry (`fresh-retries`) | 699 | 0.32 s |
| the same bytes for 4 s | 175 | 0.32 s |

It also lets one initiation go to all of a peer's addresses and to its relay for the price of one.

## Floods

Anyone who knows a node's public key can make it do a Diffie-Hellman operation. WireGuard's cookies
limit each source IP, but the nodes of a site share one. The test sends 20 times what the node can
process, as replays and as initiations of a stranger, from the IP address of its real peers. Two
peers restart 1 s before the end.

| variant | result |
|---|---|
| one queue of 32,768 (`long-fifo`) | one of the two flows is still down when the test ends |
| one queue of 1,024 (`short-fifo`) | the same |
| a lane for the addresses and ports of peers | longest gap 292 ms, at 2 ms for each step |

The set of peer addresses is built only under a backlog of more than 64, so idle nodes do not pay
for it. An attacker who forges a peer's address can take that peer's four slots, and no others.

## Real cost

`cargo bench -p ceview-tunnel --bench hub`, CPU time of one thread on a loaded machine. All records
change in one update, which is the worst case for `handle_view_change`.

| hub | 8,000 tunnels, three runs | 20,000 tunnels, one run |
|---|---|---|
| initiations in a rotation | 8,000 | 20,000 |
| CPU time of the rotation | 2.6-3.4 s | 8.0 s |
| longest call in a rotation (a view change) | 16-25 ms | 69 ms |
| longest call in a renumber | 6-10 ms | 24 ms |
| rule swap | 3-5 µs | 3 µs |

The first version polled each tunnel twice when both keys changed in one update, and its longest
call took 42 ms at 8,000 in its one run.
