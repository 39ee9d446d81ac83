# A relay forwarded a replayed header with another payload

**Found by** a model tester.

**Symptom.** A middlebox could make a relay deliver any bytes to a peer, which then discarded them.

**Cause.** The tag covered only the header and the sender's address.

**Fix.** Eight bytes of the tag cover the payload too. Four cover only the header, so that a node recognizes it in a refusal. A
node uses these tags once a `Welcome` says that every controller is upgraded. A flag in the relay's own answer could have been
removed on the way. Frames of 0.3.0, and those before an agent's first `Welcome`, keep the old tag.

**Tests.** `a_relay_forwards_no_header_with_another_payload` in `ceview-tunnel`, which failed without the fix.

**Cost.** Both ends hash each relayed payload. The effect on throughput was not measured. Frames keep their size.
