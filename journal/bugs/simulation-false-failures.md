# The simulation failed on two correct behaviors

**Found by** its seeds 2088960, 2010165 and 2012410, on unreleased code (414c202).

| seed | what happened | why the check was wrong | correction |
|---|---|---|---|
| 2088960 | A node acknowledged a request for keys, lost its control link before it offered them, and was cut off after `grace` | R18 counts such a node as late. The oracle did so only for a full disk, and saw this one as connected | The simulation tells the oracle which nodes have a control fault while they owe keys. Any other node must still not be cut off |
| 2010165, 2012410 | A node that had learned of a new epoch refused an isolated replica, which had missed that entry | R21 requires the refusal, and the simulation failed on any refused message | It accepts this refusal only for an epoch before that of the committed log |

**Test.** None but seeds 2088960 and 2010165, which still reached these events and passed on the commit of the correction.

**Both corrections were too loose,** as a model tester's review found. A fault now excuses overdue keys only if its end plus the
recovery time of 12 s reaches their due time. That changes nothing in the random runs, whose `grace` is at most 10 s. The refusal is
accepted only if the replica behind that connection had not passed the refused epoch when the connection opened.
The seeds' schedules have since changed, so `a_node_refuses_a_replica_that_has_missed_the_start_of_the_epoch` scripts that refusal.

**The excuse for overdue keys was still too wide,** because 12 s exceed every `grace` of the random runs. It now also ends 1 s after
the first update that the node applies after its fault.

**Seed 7367618** reported a lockout of a node that had been removed and deleted. The check read the node's ID from its process, which
had just shut down. It now reads the disk if there is no process.

## A confirmation for a node that was still live

In seed 21012587 a metered node resynced after a restore, could not acknowledge on its full disk, and was wiped. The simulated operator confirmed it down 12 s later,
within its heartbeat timeout, and the controllers rightly refused. The operator now waits until the node is no longer live.
