# A standby whose clock was behind got no sessions, and a former gateway took a client's

A model tester found it on release 0.5.0. With a clock 60 s behind, a client and an offline peer had no traffic for the 12 s of the test. A gateway that resumed
from a pause could also open a session with a client of its successor, which cut that client off until its own timer of 15 s.

**Cause.** WireGuard refuses an initiation whose timestamp is not the newest from its key. Gateways share keys, and each used its own wall clock. The
thread for the clients' timers acted on the last result of the election, however old.

**Fix.**

- Each gateway has a `HandshakeClock`, which never goes backwards. Every exchange with a standby advances both to the later reading, and the devices'
  nodes start from it. The newest timestamp that any gateway has sent to a client is on disk, for a restart.
- The timers open a session only within 300 ms of a tick, and a tick first reads the queued beacons. A gateway that hears its successor sends no frame
  from the router's MAC address.
- A paused virtual machine has no queued beacons, so it can still win the race. A datagram on an unknown session from a client's address therefore makes
  the active gateway open a new one, once the client has been silent for 1 s.

The time is not in the beacon, because any LAN host could then move it to the far future for good.

**What remains.** A gateway that has not heard its predecessor since that one's last handshake, and has restarted, knows only its own clock.

**Tests.** `a_client_and_an_offline_peer_get_sessions_from_a_gateway_whose_clock_is_behind` and
`a_client_gets_its_session_back_from_a_former_gateway_that_has_resumed`. Both failed before the fix.
