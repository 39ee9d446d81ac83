# Open rotations of offline nodes saturated `apply`

**Found by** model testers, on release 0.5.0.

**Symptom.** With 1,250 rotations that only waited for offline nodes, each controller used a whole core. With 2,000, a rule change took 5.9 s.

**Cause.** Each entry subtracted the sets of all earlier rotations from the queue of each rotation, twice. The sweep had two more
quadratic loops: over the ended rotations with old keys, and over those near their deadline.

**Fix.** One pass keeps the union of the earlier rotations, and builds it only for a rotation with a queue. It skips a rotation that
only waits. The sweep's loops are linear too. The decisions are the same, so no state version is involved.

That left 9% of a core at 1,200 rotations, because the check requester clones the state every few milliseconds, and a clone copied every
rotation and deadline. Clones now share those.

**Left.** An entry still reads each open rotation.

**Test.** `entries_take_linear_time_in_the_waiting_rotations`.
