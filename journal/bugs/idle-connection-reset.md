# Idle connections to a live peer were reset after 10 minutes

**Found by** a model tester.

**Symptom.** Every idle connection between a userspace node and a `--tun` node failed. So did a half-closed download whose reader
paused.

**Cause.** The timeout was smoltcp's, which does not see every segment. The adapter hides duplicate acknowledgements with a SACK
block, and that is how Linux answers a keepalive byte. In LAST-ACK, smoltcp ignores every segment that acknowledges nothing new,
window updates included.

**Fix.** `Connection` measures the silence, from every plausible segment and before any is hidden. After the peer's FIN, the
adapter closes smoltcp's socket only once all data is sent, so window updates count.

**Tests.** `idle_connection_fails_only_when_its_keepalives_go_unanswered` and
`closed_response_to_a_half_closed_peer_waits_for_its_window` in `ceview-stack`, which failed without the fix.

**Cost.** Two timestamps for each connection.
