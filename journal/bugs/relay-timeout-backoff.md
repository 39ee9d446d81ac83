# Repeated losses of NAT mappings lengthened each gap

**Found by** a model tester, after the fix in `silent-relay-connection.md`.

**Symptom.** From the fourth loss on, a node without UDP was unreachable for up to 6.2 s, or 22.9 s if metered.

**Cause.** The backoff that protects a slow link from needless dials also counted the timeouts of dead connections.

**Fix.** A timeout does not count if an open connection then ends or is replaced. It still counts within 10 s of the previous
one, so that a congested link cannot replace its connections without pause.

**Tests.** `repeated_losses_of_every_mapping_do_not_lengthen_the_gap` in `ceview-tunnel`, which failed without the fix.

**Cost.** A link on which each successor overtakes a slow connection can pay for a TLS handshake with each relay every 10 s.
