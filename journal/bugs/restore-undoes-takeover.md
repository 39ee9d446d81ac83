# A restore undoes a takeover of devices

Open. The test is `a_restore_keeps_the_active_gateway`.

A tester took a backup, let the standby take over, and restored. The backup's gateway rejoined, got an assignment that made it active, and enrolled the
devices again, although it heard the other one. Both carried them for 1.8 s. TCP between two devices was reset, and other flows paused for 2 to 4 s.
No rule was bypassed.

| option | why it was not built |
|---|---|
| A gateway that hears a later term declines its assignment, and the other one claims the group | The restored state lacks the keys of the running nodes, so it rejects them and they enroll again. That is still a takeover, with the same reset |
| Admit the running nodes by succession (R21) | A takeover's keys are not signed by their predecessors, and a standby that could not fetch those has nothing to sign with |

A fix needs both a claim that names its term, and an enrollment that keeps a running node with its keys and flows.
