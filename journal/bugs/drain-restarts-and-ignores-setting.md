# Dropped peerings restarted the drain, and a new `drain` was ignored

**Found by** a model tester.

**Symptom.** A renumber never completed while rule changes dropped peerings. Another retired its addresses at once although
`drain` had been raised to an hour.

**Cause.** The drain was cancelled whenever its gate closed, which each unacknowledged drop did. Its end was computed only
once.

**Fix.** From state version 5 only a switch, a revert, an unswitched node or a restore cancels the drain. Once it has
started, every node has every switch, so no drop can hide one. A change of the setting moves its end.

**Tests.** `dropped_peerings_do_not_restart_the_drain`, `a_running_drain_follows_the_setting` in `ceview-rollout`.

**Cost.** None.
