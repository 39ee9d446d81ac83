# A corrupt TLS record length kept a live node from every change

**Found by** a model tester.

**Symptom.** After one flipped bit, a node stayed `live` and applied nothing for the 120 s observed.

**Cause.** The TLS library waited for 8 KiB more. Each answer to a heartbeat added 27 bytes, which counted as progress and reset
the timeouts.

**Fix.** Progress needs 256 new bytes. A transfer fills its segments, so a slow link still qualifies.

**Tests.** `a_node_leaves_a_connection_with_a_corrupt_record_length` in `system_underlays`, which failed without the fix.

**Cost.** None.
