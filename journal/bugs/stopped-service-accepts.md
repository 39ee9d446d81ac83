# Proxies reported success for a stopped service behind `--expose`

**Found by** a model tester.

**Symptom.** SOCKS5 replied 0 and HTTP 200, and a reset followed.

**Cause.** The agent completed the handshake before it dialed the service.

**Fix.** It dials at the SYN, and passes a refusal on. After 0.3 s it completes the handshake anyway, so a busy service's clients
can still send.

**Tests.** `stopped_service_behind_an_exposed_port_refuses_the_connection` in `applications.rs`, which failed without the fix.

**Cost.** A connect takes the service's own connect time longer, up to 0.3 s. A service that fails later still gives a reset.
