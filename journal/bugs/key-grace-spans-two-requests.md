# The grace period for new keys spanned two requests

**Found by** seed 2054636 of the simulation, on unreleased code (414c202).

**Symptom.** A node offered its keys late, and the next rotation cut it off before `grace` had passed since its own request.

**Cause.** The wait for keys was timed for each node, once a second. One rotation ended and the next began between two sweeps, so
the timer never restarted.

**Fix.** The timer stores its request, and restarts for another one.

**Failed attempt.** The first version changed the type of the stored timers, which snapshots of 414c202 have. The requests are now
an added field.

**Test.** `each_request_for_keys_has_its_own_grace_period`.

**Cost.** One generation number for each node that owes keys.
