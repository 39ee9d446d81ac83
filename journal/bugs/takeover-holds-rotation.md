# After a takeover, an offline peer holds the next rotation

**Found by** a model tester.

**Symptom.** A gateway restarted, its standby took over, and one peer of a device was offline. `key rotate --all --wait enforced` then hung, and neither the command nor its dry run said why.

**Cause.** The device keeps its inherited key for the peer that has missed the takeover. A node has at most two keys, so it takes no third one. The warning covered only open rotations.

**Not fixed.** The warning now covers resyncs and takeovers, and the wait remains. Dropping the inherited key would break the offline peer's traffic (P3). Counting the takeover's key as rotated would keep a key that is
older than the request. A third key needs a new node record, which agents of 0.5.0 cannot read, and another dimension in the model check.

**Test.** `an_offline_peer_delays_no_second_rotation`, which is expected to fail.
