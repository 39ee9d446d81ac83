# A controller ended once without a message

**Found by** a model tester, in a fault run with controllers of 0.3.0 and this release. It has not been reproduced, so it has no fix and no test.

**Symptom.** A voter of this release installed a snapshot and was paused for about 12 s. Just after SIGCONT, its process was gone. The run did not record the exit status.

**What was ruled out.** The controller never calls `exit` or `abort`. An error, SIGTERM, SIGINT, a panic, a failed allocation and a stack overflow each print a message, and so does
the start after it executes itself again. The kernel's log covers that time, and has no segmentation fault and no out-of-memory kill.

That leaves a signal from another process. Other fault tests shared the machine, which had only 32,768 process IDs, but nothing shows that one sent it.

**Attempts.** Fourteen earlier runs, and five of 6 to 13 min that record the status, had no such exit. Two of the five ended early, because a sole voter of 0.3.0
[waited for a non-voter's log](learner-log-blocks-restart.md).
