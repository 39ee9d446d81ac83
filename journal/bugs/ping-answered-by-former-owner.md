# The former owner of an address answered a ping

**Found by** a model tester.

**Symptom.** `ceview ping` of a stopped node succeeded, if its address had been pinged under another owner in the last 30 s.

**Cause.** All echo requests had one identifier, so they joined the earlier flow, which keeps its peer.

**Fix.** Each request has its own identifier, and its reply must come from its destination.

**Tests.** `each_ping_has_its_own_identifier` in `ceview-stack`, which failed without the fix.

**Cost.** Each request takes a filter entry for 30 s, and counts as a flow in usage reports.
