# A new metered node stayed on an unreachable controller without a lease

**Found by** seed 3157711 of the simulation, on unreleased code (cadbe5d). It is open, and has no scripted test.

**Symptom.** A metered node lost the route to its controller 300 ms after its first `Welcome`, before its lease arrived. It stayed
there for 29 s, was cut off when that lease of 16 s ended, and then resynced.

**Likely cause,** from the trace alone. The node owed no acknowledgement, so no controller prompted it, and an unanswered lease request
does not make it send a heartbeat.
