# `range list` omitted a node that dialed the retired range

**Found by** a model tester.

**Symptom.** A `--tun` node with an older connection to the dialed address was not listed.

**Cause.** The kernel uses the retired source for that address. The data plane refused such a packet before it requested a
peering, and that request is the report.

**Fix.** A packet that can open a flow requests the peering whatever its source.

**Tests.** `dial_between_retired_addresses_requests_a_peering` in `ceview-tunnel`, which failed without the fix.

**Cost.** One request for each such address in 2 s, as for other refused dials.
