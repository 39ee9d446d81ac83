# A second reboot waited for a second probe

**Found by** seed 90041650 of the simulation, on bb19c530.

**Symptom.** A node behind a proxy lost its power twice within 2 s. The controllers refused it for 10 s, in which a short deadline cut it off.

**Cause.** The first reboot caused a [probe](exact-copy-takes-a-connected-node.md) of the old process. When that timed out, the second reboot had another lock, and so caused another probe.

**Fix.** An unanswered probe admits any process. Only an answer is tied to the lock that asked, because it may be older than a later process.

**Test.** `a_second_reboot_waits_for_no_second_probe`, which failed before the fix.
