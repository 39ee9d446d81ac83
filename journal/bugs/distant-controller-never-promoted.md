# A distant controller never became a voter

**Found by.** A model tester, on real processes.

**Symptom.** With a round trip of 180 ms or more, it followed the leader, but was listed as unreachable and was not promoted.

**Cause.** A request for its status had 700 ms for four round trips, and spare connections were kept only to voters.

**Fix.** They are kept to every member, and the timeout grows with `election_timeout`.

**Test.** `a_distant_controller_is_promoted`.

**Cost.** Two idle connections to each non-voting controller.

**Failed attempt.** With only those two changes, the test failed in one of seven runs. A concurrent request opened a connection,
timed out after its handshake, and closed the spare ones. Connecting and answering now have a timeout each.
