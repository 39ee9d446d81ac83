# Replacing a session without losing a packet

## Problem

A rotation replaces a tunnel's static keys while it carries traffic. The two ends learn of each step
at different times, and a straggler can be hours behind. Swapping the key in place, as plain
WireGuard does, drops the sessions.

The variants below are switches in commit 4285345 (`CEVIEW_VARIANT`). The figures come from
`tests/data_plane`, in virtual time with real cryptography, so machine load does not affect them.

## Design

A tunnel is a short list of sessions, each with its own pair of static keys:

```
Initiated -> Keyed     -> Confirmed -> Draining
             Responded -> Confirmed -> Draining
```

The initiator pings on a new session, and the responder answers with a pong. Each end moves its
traffic when it has received a message on the session. Renewals use the same steps, so the code of
a rotation runs every two minutes and not once a quarter.

## Draining

| variant | rotation, 40 seeds, up to 10 ms jitter | 20 minutes of renewals, 5 seeds, 30 ms jitter |
|---|---|---|
| drop the old session on confirmation (`no-drain`) | 269 echoes lost, in every seed | 132 lost |
| keep it for receiving | 0 | 0 |

The responder confirms first, and the initiator keeps using the old session until the pong arrives.
A hub can take long to read that pong. The responder therefore keeps the old session for up to 12 s,
and shortens that to 1 s once it sees anything but a ping on the new one.

## Simultaneous handshakes

When both ends initiate, they can disagree on which session is newer.

| variant | 50 seeds, three bursts each with 20 s pauses |
|---|---|
| the session confirmed last replaces the others (`last-wins`) | 259 echoes lost, in 43 of 150 bursts |
| a session replaces only those confirmed before it started | 0 |

With `last-wins` each end can keep the session that the other drains. Traffic hides this, because it
extends the drain, and the loss comes after a pause. Ordering by the initiation's timestamp was
rejected on paper: the timestamps come from two clocks, and a restarted peer's session has to win
even if its clock is behind. The causal rule needs no clock. It costs a second session, 11 KB, until
the next renewal.

## Stragglers

A straggler can hold a new key that it has not seen switched, while its peer has. If the straggler
renews on the key that its view names (`view-keys-only`), the tunnel returns to the old key at each
renewal and the peer upgrades it again: 96 initiations in an hour instead of 71, and a session on
the old key after the peer has confirmed that there is none. A node now renews on the keys of the
current session. About half of the 71 are the peer's attempts with its own new key, which the straggler
does not know.

Those attempts back off to one every 2 minutes. When the straggler catches up, it sends
`RequestUpgrade`, and in the test the confirmation follows within 5 s.

## Restarts

WireGuard notices a peer that lost its sessions after 15 s. A shorter timeout would make thousands
of peers send handshakes to a hub that is merely slow. A restarted node instead answers a datagram
for an unknown session with 8 bytes that name the index. The answer is not authenticated, so it only
starts a handshake beside the old session.

| variant | gap at a 10 ms round trip |
|---|---|
| timeouts only (`no-unknown-session`) | the whole 2 s of the test; the timeout was then 5.5 s |
| with the answer | 30 ms |

## Bugs found

- A dead peer's session delayed a key confirmation for up to 180 s, because the liveness probe was
  started in one retry round only, and a last message from the peer could cancel it.
- An initiation that was in flight at the switch did not count as a live session. Both ends
  confirmed, the session then came up on the old key, and an early retirement lost 6 echoes. A
  switch now cancels such an initiation.
- A cut-off notice kept failing flows for 5 s after the resync. It now lapses when the local view
  reaches the notice's generation.
- The simulation restarted a node with an old disk and an earlier clock, and its initiations were
  refused as replays. A replayed initiation now makes the responder probe or initiate itself.

A node that had confirmed its own key could still open a session on the old one through its fallback.
[The fallback now carries a tag](bugs/fallback-after-confirmation.md), which a peer that has switched ignores.
