# A gateway needed up to 7 s to leave a failed relay toward a hub

**Found by** a model tester.

**Symptom.** After its relay lost power, a gateway without UDP paused for 1 ms for each peer of the server.

**Cause.** Only probes found a failed relay, and their interval grows with the number of peers.

**Fix.** The tunnel queries the relay itself (`../hub-relay-failover.md`).

**Tests.** `hub_failover.rs` in `ceview-tunnel`. That note has the gaps without each part.

**Cost.** A one-way relayed flow pays for up to two queries a second.
