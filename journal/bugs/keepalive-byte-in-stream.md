# A keepalive byte replaced a byte of a stream

**Found by** a model tester.

**Symptom.** After a lost one-byte segment and an outage of 123 s, the receiver read a zero in place of that byte.

**Cause.** smoltcp's keepalive is a zero byte at the last sequence number sent. When a closed window opens, its timer becomes idle
although data is unacknowledged, so it sent one over a byte that the peer lacked.

**Fix.** smoltcp's keepalive is off. `Connection` sends an empty segment from before the first unacknowledged byte, as Linux does.
Earlier releases answer that form.

**Tests.** `keepalive_never_replaces_a_lost_byte` in `ceview-stack`, which failed without the fix.

**Cost.** None. A keepalive is one byte shorter.
