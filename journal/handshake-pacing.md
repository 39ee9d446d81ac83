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
process, as replays and as initiations of an unknown key, from the IP address of its real peers. Two
peers restart 1 s before the end.

| variant | result |
|---|---|
| one queue of 32,768 (`long-fifo`) | one of the two flows is still down when the test ends |
| one queue of 1,024 (`short-fifo`) | the same |
| a lane for the addresses and ports of peers | longest gap 292 ms, at 2 ms for each step |

The set of peer addresses is built only under a backlog of more than 64, so idle nodes do not pay
for it. An attacker who forges a peer's address can take that peer's four slots, and no others.

### Cookies

Those four slots were enough to lock that peer out, so the lanes are gone. With 64 unproven initiations waiting,
a node now demands WireGuard's cookie, which proves an address and port. Proven sources take turns: each peer's
endpoint by itself, and all others by IP address or /64. WireGuard's fixed rate for each IP address was the part that
failed a site behind one NAT, and turns need none. In `tests/data_plane/floods.rs`, peers restart under 20 times the
node's capacity with gaps under 100 ms, also when the flood forges their endpoint or has cookies from behind their NAT.
400 nodes on unknown ports of one address connect in the hub's computing time plus 50 ms.

The first version forgot the cookie with each new initiation. The saturated hub of the next section then answered 50%
of its echoes, and 67% once an attempt inherited the previous cookie.

## A hub that restarts

A peer learned of a restart only by losing a packet, so a flow with a 2 s interval needed up to 4 s however fast the hub
was. Resending that packet would have kept a copy for each tunnel. A restarted node now offers each peer a session.
With 9,000 peers, 50 ms of link delay and a crash in a rotation, the last flow was back after 2.7 s, of which up to 2 s are
its own interval. It was 12-20 s. The offer was not measured apart from the faster engine.

## Key changes on a hub

A key change used to poll every tunnel in one call. It now counts up a version, which a tunnel compares before each use, and a
sweep visits 128 tunnels at a time. A retired key therefore still carries nothing after the call. With 8,000 changed records
the call takes 3.6-6.0 ms instead of 12-20 ms. The rest is the index of keys.

Delaying each tunnel's key change by 0.5-2.5 s was tried in `freight.toml`, one run each. The rotation was `enforced` after
2.1 s instead of 2.6 s, but the last key retired 7.3 s after the gateways' return instead of 2.5 s, so it lost. The commit
"Try scheduler shares and delayed key changes" has the switch.

## Congestion collapse

On 100 real machines, a hub with 9,475 peers on a starved machine needed 4 minutes until every peer
had a session, with 45 s of no progress at all. The tests above had missed it: their hub was never
more than 3 s behind, and read datagrams for free.

`tests/data_plane/overload.rs` gives the hub a CPU budget, a bounded socket buffer and the agent's
way of alternating between packets and handshakes. Each leaf sends one echo a second over a round
trip of 10-300 ms. It reproduced a worse form, from which the hub never recovered.

The suspects were fast retries, probes and the lost datagrams. But the stuck hub received 1.01
datagrams for each echo, so none of them added load, and a buffer 40 times larger changed nothing.
The cause was the queue. It was first in, first out, and dropped an initiation after 5 s, so under a
backlog every initiation that it answered was 5 s old. The initiator forgets an initiation 6 s after
computing it, and the queued copy could be a retransmission from 4 s later. The hub spent all its
handshake time on answers that nobody accepted, and the unconnected peers kept the queue full.

The table has 3,000 leaves and a socket buffer of 90 datagrams. Each row adds one change. The two
figures of a hub are the share of its CPU that the echoes need, and the time for one handshake step
with every leaf.

| change | 25%, 9 s: contact, rotation | 50%, 17 s: contact, rotation | 100%, 35 s: echoes answered in the first 200 s |
|---|---|---|---|
| none | stuck at 44% of the echoes | stuck at 18% | 5% |
| shed initiations after 1 s; the initiator waits 8 s | 15 s, 30 s | 34 s, 86 s | 47% |
| probe less often with many peers; handshake after 10 s and not 5 s | 15 s, 30 s | 34 s, 85 s | 55% |
| a slow hub answers `RequestUpgrade` with `DeferUpgrade` | 15 s, 27 s | 34 s, 76 s | 55% |
| the CPU's limit | 12 s, 24 s | 34 s, 68 s | |

Without `DeferUpgrade` the leaves of a slow hub all took over and retransmitted, which sent it 1.31
datagrams for each echo instead of 1.12. Serving the newest initiation first was rejected on paper,
because a flood could then bury a peer's initiation for good. The queue also sheds when an initiation
arrives, or a stale copy would hide its own retransmission from a hub that rarely gets to compute.

With 9,000 leaves (`CEVIEW_LEAF_COUNT=9000`) the first hub takes 14 s and 27 s, and answers every
echo during the rotation. The last hub cannot carry its load at all. It answers 68% of the echoes
after 90 s. At 3,000 leaves it kept making progress but finished neither contact nor rotation within
200 s, because the agent gives handshakes a small share while datagrams wait.

## The age of work

Bounding the queue was not enough. A hub with 2.5% of a core and 4,500 new peers computed 60 answers a second, nearly all too
late. Its 8 MiB socket buffer came before the queue, and 432 steps in jobs came after it, which alone are 7 s at that rate.

| stage | bound | own gain |
|---|---|---|
| socket | after 2 s of backlog, datagrams older than 0.5 s by their kernel timestamp are discarded | 303 tunnels instead of 26 |
| job | an answer is not computed 3 s after its initiation's newest copy, nor a response checked after its session has expired | a test of the deadline; not measured alone |
| own initiation | its timers start when it is sent, and an upgrade is not retried while its job waits | 1 initiation and no probe for a job that waits 9 s |

The first figure is for 900 leaves after 90 s in `overload.rs`, with a buffer of ten datagrams for each. A buffer of 90 datagrams
reaches 334, because the kernel discards for free. It was rejected: a healthy hub needs the large one for bursts. A limit on age
without the 2 s of backlog was rejected too, because a node that was only paused would lose packets that it has time for.

That bound has a livelock. If datagrams arrive faster than the hub can read and discard them, every one is too old, and it
accepts none. The leaves then turn to the relay's TLS stream, whose backlog has no age limit, and the hub answers initiations that
expired long ago. A real hub with 2.5% of a core stopped at 950 to 2,000 of 4,500 tunnels.

| attempt | tunnels after 75 s, one run |
|---|---|
| admit initiations up to an age of 2 s | 1,024 |
| shrink the buffer to 256 KiB for 10 s once a standing backlog is 1 s old | 2,546 after 55 s, and still 50 more a second |

The second stays: only an overrun hub loses its large buffer. `relay-stream-age.md` limits the stream's backlog.

A smaller window of jobs was not built. On a shared host that window is the hub's share of the queue.

With 100,000 leaves, 100 µs for a step, half of the CPU for echoes and a buffer of 10,000 datagrams, first contact took 20-25 s of virtual
time. That was one run, with the test's addresses widened. A real hub with 25,000 peers took 10.1 s on a busy machine.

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
