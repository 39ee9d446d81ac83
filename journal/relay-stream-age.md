# Stale datagrams in a relay's TLS connection

## Problem

The sender dropped a frame that had waited 0.5 s in its queue, but nothing bounded the bytes that TCP already held. An overloaded
hub read initiations that had expired long ago (`handshake-pacing.md`), and a connection that resumed after a stall delivered
datagrams of any age.

## Options

Only the last was built, so there are no figures for the others.

| option | objection |
|---|---|
| read eagerly into a large queue, and shed as for UDP | sees only the receiver's own backlog. After a stall the old bytes arrive into an empty queue |
| `TCP_USER_TIMEOUT` | the reset is lost in the same outage, so an idle metered node would be unreachable until its next keepalive, 80 s later |
| a timestamp in every frame | a new protocol version, and controllers of both releases run during an upgrade |
| a timestamp as a frame of its own, before each write | built: 6 bytes for each write |

A relay of 0.2.0 ignores a frame of 4 bytes. A node of 0.2.0 would count it as invalid, so the relay sends timestamps only after it
has received one.

## The estimate

The clocks share no origin. The receiver keeps a delay that grows by the time between two reads, shrinks by the time between the
two writes, and never falls below zero. That is the delay beyond the connection's best, and it includes every buffer on the way.

- The sender's interval is stretched by 0.1%. Otherwise a clock that is 100 ppm slow would reach the limit in six hours.
- Both ends use `CLOCK_BOOTTIME`, because a monotonic clock that stops in suspend looks like a stall that never ends.
- Late frames are held for 250 ms, and discarded only if a current one follows. Otherwise their delay becomes the baseline. The first
  version discarded for 5 s, which silenced a slow link (`bugs/slow-link-lockout.md`).
- The limit is 2 s and not the 0.5 s of a UDP backlog. A retransmission on a lossy link takes up to a second, and a frame that has
  crossed a slow link is already paid for.

The overloaded hub of `handshake-pacing.md` was not measured again.
