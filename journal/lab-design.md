# The lab: one design for one machine and for a thousand

## Problem

The promises concern real processes, sockets and disks. The same scenario has to run as a 12-node
test on two cores, as 40,000 nodes on one machine with a limit of 20,000 descriptors a process, and
on up to 1,000 machines. Its faults must land inside steps that last a few milliseconds.

## Decisions

None of the rejected options here was built, so they have no numbers.

**Coordinator, machines, hosts.** If every host process dialed the coordinator, one process for each
node would need 40,000 descriptors there. So a machine talks to its hosts over pipes, and the
coordinator talks only to machines. A run on one machine is machine 0 behind an in-memory stream, so
every quick test also exercises the code of a large run. The first run on six separate processes
passed without a change.

**Every machine expands the plan itself.** The alternative, a coordinator that sends each machine its
processes to start, is a remote shell. Here a request names a fault or a flow by its index, and a
digest of the scenario, seed, scale and machine count refuses a machine with another plan. Each set
and flow group has its own generator, seeded by its name, so editing one does not reshuffle another.

**One mechanism for the timeline.** Changes, faults and expectations all wait for a named event plus
a delay, and emit events themselves. "Kill the leader at the switch step", "start once the gateways
are reported offline" and "heal after the last change" need no code of their own.

**Steps are seen by polling the API.** A hook in the controller would be exact, but then the tested
binary would differ from the shipped one. The cost is that a fault lands some milliseconds after its
step. In the first demo run the kill took effect about 30 ms after the request, and it did hit the
transition: the renumber took 993 ms to be enforced, of which the cluster was unavailable for 914 ms.
Polling happens only if a trigger names such a step, so it does not load other measurements.

**Addresses are computed.** Each lab takes a random /24 of 127.0.0.0/8 and uses fixed ports below
the ephemeral range. Binding port 0 and passing the number on is a race between parallel tests, and
a restarted controller needs its old port. Separate source addresses also let a TCP proxy tell which
controller is calling, which is all that a one-way partition needs, without root.

**A partition holds bytes, and does not reset connections.** A reset tells the other end at once,
which is the easy case. A lost packet tells it nothing.

**A full disk is `RLIMIT_FSIZE = 0`** on the running controller. It needs no root and no hook. It
fails overwrites too, and with `EFBIG` rather than `ENOSPC`. The controller's log therefore goes through
a pipe.

**Nothing outlives the runner.** Children have `PR_SET_PDEATHSIG` with SIGKILL, which also ends a
paused controller. Watching a pipe for its end would not.

**Clocks are bounded, not estimated.** A remote reading lies between its request and its reply. Twelve
such intervals intersect into bounds, taken before and after the run, and the stated error is the width
of their hull, so it includes drift. Only monotonic clocks are read. Between processes on one machine
the error was 0.1 ms.

**Who is live comes from the fault log,** including whether the controllers have a majority. A
restarted voter does not count while the others are no majority without it (R20). Otherwise a correct
wait would be reported as a violation.

## What the lab's own tests found

The test that kills a controller and restarts it with its `command` failed once, and twelve repetitions
did not reproduce it. Four parallel loops did, 5 times in 160: the killed process already showed as a
zombie while its other threads still held the lock on the log. Making the test wait longer would have
left every restart script with the same race, so controllers and agents now wait up to 2 s for their
lock. The loops then failed 0 times in 160.

A node that restarted on an empty disk never came back, and the checker reported it. That was the
design (R19): its keys are gone and its name is taken. The lab now issues a replacement token, as an
operator would.

## Known limits

- Nodes cannot enroll during the timeline.
- A partition of a controller leaves its operator API reachable, and needs controllers on separate
  addresses.
- The coordinator cannot be resumed, and a machine with nodes cannot be rebooted, because its
  monotonic clock would restart.
