# A forward discarded the response that preceded a reset

**Found by** a model tester.

**Symptom.** A service that answered and closed without reading the whole request lost 40 of 50 responses.

**Cause.** The copy ended both directions at the first error, and the reset discarded what was unsent.

**Fix.** The failed side's data is copied to its end, and acknowledged by the peer, before the other side is reset. A refusal by
the filter still resets at once.

**Tests.** `response_arrives_before_the_reset_that_follows_it` in `applications.rs`, which failed without the fix.

**Cost.** A stalled reader gets the reset after 5 s.
