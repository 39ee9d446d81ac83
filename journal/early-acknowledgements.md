# Acknowledging before the write

## Problem

In 0.2.0 a node enforced, wrote, and then acknowledged, and a lease needed the backlog acknowledged. A node with a full
disk therefore stopped forwarding when its lease ended, although it enforced every rule. On a read-only file system the
agent did not start. Every `enforced` also included the slowest disk's write.

A restarted node forwards nothing until it has a new lease and has applied every generation up to the grant (R19), so
the write protected no gate.

## Options

These were compared by counting packets and log entries, and only the last was built.

| option | cost for each node and change | verdict |
|---|---|---|
| two acknowledgements, "enforced" and "stored" | two packets and two reports in the log | doubles a controller's main cost |
| forget the backlog at the first, and give a restarted node a snapshot | nothing | a power loss after a change would skip generations (P1) and send snapshots, at the worst time for a site |
| "stored" in each heartbeat | bytes in every heartbeat | useless: the controller would commit it only with another report |
| "stored" in the next acknowledgement or lease request | one more integer | built |

The price is memory: the controllers keep a node's last generation until its next report, about an hour at most with the
default lease. A disk that keeps failing would pin generations for ever, so only 1,024 before the previous acknowledgement
are kept. A node that restarts from further back resyncs from a snapshot, and is not cut off.

## What still waits for the write

| case | reason | if the write fails |
|---|---|---|
| the disk may hold a lease (`offline_start_tags`) | a restart forwards from the disk | no acknowledgement |
| a new recovery epoch | a restart could rejoin the controllers of the lost history, while the new ones count the node as current | no acknowledgement |
| the controller runs 0.2.0, or the state is version 3 | it drops the backlog | no acknowledgement |
| new or erased keys | the offer shares the acknowledgement's packet, and `complete` follows the erasure | acknowledged; no keys are offered |
| a new range | after a reboot, a kernel interface must have its route before a controller answers | acknowledged |
| a snapshot | a crash would need a second one | acknowledged |

The first case is decided by the disk and not by the tags. A failed write may be durable, so the node counts a lease as
stored from the start of the write that contains it until a write without it has succeeded. The write that stores a lease
also stores everything acknowledged before it.

A kernel interface used to withhold acknowledgements by failing the write. That is now a condition of its own.

## A read-only file system

redb's read-only mode refuses a file that was not closed cleanly, which is the usual state after the kernel has remounted
a failing disk. The agent therefore reads the file into memory and opens the copy, with the normal repair. It cannot
create its status socket there. An abstract socket would work, but has no permissions, and any local user could bind its
name first; the node's error reaches `ceview node show` instead.

## Checks

The model check gained the steps `ReportEarly` and `FillDisk`, and the invariant that a node which kept its disk never has
to resync for an old one. The history checker's rule "the disk is not behind an acknowledgement" was the old R4, and is
gone. What it protected is still judged: forwarding behind an acknowledgement violates P5, and a snapshot without a fault
violates P1.

The model finds a four-step counterexample when a node with a stored lease acknowledges early, and a five-step one when admission
replays only from the acknowledged generation. The simulation now counts a full disk as a fault only once it has refused keys, a new
epoch or a lease, so any other cut-off of such a node fails a seed. 5,000 seeds passed.

A metered agent on loopback sent 46 TCP segments during 40 rule changes that were 100 ms apart. The other six were not traced.
