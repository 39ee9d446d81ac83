# A resumed connection counted as a new flow to an old address

**Found by** a model tester.

**Symptom.** After a gateway's takeover during a renumber, `change old-addresses` listed each resumed connection of a device as a new flow that would fail, and `approve-retire --max-ended 0` was refused.

**Cause.** The filter reported every new entry for a peer's old address, also one that it made for a segment in the middle of a connection.

**Fix.** Of TCP, only a SYN counts.

**Test.** `connection_that_resumes_after_a_takeover_is_no_new_flow_to_an_old_address` failed before the fix.
