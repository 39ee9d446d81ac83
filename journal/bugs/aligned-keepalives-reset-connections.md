# Idle connections were reset because their keepalives left together

**Found by** a model tester. Release 0.3.0 has it too.

**Symptom.** On an idle link of 2 Mbit/s, 1,803 of 3,000 healthy connections of a userspace node were reset after 10 min.

**Cause.** One broadcast, or a pause of the agent, aligned their timers. Each burst of keepalives overflowed the link's queue, and
a connection had four attempts, all in such bursts.

**Fix.** An unanswered keepalive is repeated after 10 to 50 s, chosen by a hash of the connection and its silence.

**Cost.** A connection to a silent peer sends about 16 keepalives instead of 4.

**Test.** `idle_connections_with_aligned_timers_survive_a_short_queue`, which failed without the fix.
