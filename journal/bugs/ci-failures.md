# Two checks failed only in CI

**The web page.** CI's log shows that "Lagging 8 of 164" never appeared. The test filled the disks of eight nodes, gave them `offline_start_tags`, and took
"8 failing" as proof that each had tried to store its lease. Any failed write shows that, such as the delayed write of the previous test's retag. After a failure a
node waits a second before it writes again, and until then it has no lease on disk, so it rightly acknowledges a rule change at once. The disks then stayed full, which failed
ten later tests. This cause was read from the log and the code; the race was not reproduced. The test now waits until each node has stored its lease, and then fills the disk.

A reviewer found the new test slightly weaker, because the roles are polled, and a disk fails only together with a rule change.

The tests also stop at their first failure, print what the page shows, record a crashed browser, keep the agents' logs, and give each forward a loopback address of its own.

**The black-box check.** Its output was lost, and `../promise-check.md` has the two errors in the check that are the likely cause. A review found two more races, which are
fixed: a copy of a directory began 50 ms after SIGSTOP instead of when the process had stopped, and a file that the agent renamed during a scan ended the run.
Its schedule still depends on timing, and one thread still sends all of its traffic.

**Both** ran beside compilers and searches. `.ci/run` now has phases, and gives each of the two half of the cores.
