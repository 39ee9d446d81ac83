# An overlapping rotation was complete before its peers had retired the key

**Found by** a model tester.

**Symptom.** A rotation that an earlier one's keys satisfied was `complete` while a live peer still accepted the old key.

**Cause.** It counted the node as retired when the earlier rotation drafted the retire wave, and only that one waited for the wave. A takeover, and a resync without the old key, counted in the same way.

**Fix.** From state version 7, all three make the rotation wait for the retiring generation.

**Cost.** One round of acknowledgements.

**Test.** `a_rotation_that_shares_the_keys_of_an_earlier_one_waits_for_their_retirement`.
