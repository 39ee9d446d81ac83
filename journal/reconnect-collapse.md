# A reconnect storm that never ended

## Problem

100,000 nodes and 8 controllers on one 32-core machine enrolled in 15 s and then never finished first
contact: 61,078 flows had no reply from the 118th second to the 608th. The first guess was the probes,
which need about 35 cores at that size. A scenario with the probe rate of 40,000 nodes collapsed too.

The profile had TLS key exchanges on top, minutes after enrollment. The logs gave the order of events:

1. Peering ahead of use and first contact saturated the machine, and a batch of reports took over 3.5 s to
   commit. Each replica then sent its nodes elsewhere, as it should.
2. An admission needs the state lock. Two ran at once, and the lock is fair, so a replica that applied
   entries back to back admitted about two nodes for each entry.
3. The handshake permit was released before the admission, so nothing bounded that queue. Once it was
   longer than the 4.5 s after which a node dials another controller, every node left before its turn.

The nodes' retries alone then kept the machine saturated. The handshake queue of a tunnel had failed in the
same way (`handshake-pacing.md`): a first-in, first-out queue that is deeper in time than its clients' timeout.

## Change

One task decides on up to 256 admissions under one hold of the lock, and skips those that have timed out.
A connection keeps its handshake permit until that decision, so at most 512 wait, and the others cost
nothing in the kernel's accept queue. The two were not measured apart. First contact then took about a
minute. The run failed later, for lack of CPU time (`host-scheduler.md`).

A longer timeout on the node was the alternative. It would only move the size at which the queue tips over.

No quick test covers this, because it needs a saturated machine. The first contact of
`scenarios/freight-100000-light.toml` on one machine reproduces it.
