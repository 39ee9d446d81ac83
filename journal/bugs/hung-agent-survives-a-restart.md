# After a reload, a restart could not replace a hung agent

**Found by** a model tester.

**Symptom.** `systemctl restart` timed out, and the unit then failed every 2 s because its directory was in use.

**Cause.** With `KillMode=process`, systemd kills only the main process, which is the waiter after a reload. A hung agent does not notice the end of the waiter.

**Fix.** After a timeout, the unit's `ExecStopPost` kills the agent processes of its control group. It leaves `deliver-streams`. It also leaves an agent whose waiter
was killed for another reason, because that agent may be delivering streams.

**Cost.** None. A paused agent is replaced only after the stop timeout, because systemd's SIGCONT reaches only the waiter.

**Test.** `restart_replaces_an_agent_that_hangs_after_a_reload`.
