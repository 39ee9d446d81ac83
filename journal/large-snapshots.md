# Snapshots at 500,000 nodes

Figures are from control-only nodes and five controllers on one busy machine, one run each.

## What they cost

The snapshot of 43 s in `control-plane-baseline.md` was a starved thread. With enough cores, 330 MB take 2.3 s.

| state | size | time |
|---|---|---|
| 500,000 nodes at rest, with peerings | 306-312 MB | 2.8-5.8 s |
| in first contact | 511-573 MB | 8.0-8.8 s |
| the largest of a run, with a new peer stored once in a generation, on idle cores | 394 MB | 5.7 s |
| decoding 312 MB | | about 2.5 s |

The growth in first contact is probably the records of new peers, which stay in the backlogs until each node has stored them. Encoding runs beside `apply`, and no
replica stalled during one.

## Changes

| problem | change | gain by itself |
|---|---|---|
| Three controllers took 35-38 s to restart. The snapshot of 8.5 s had postponed the next by 76 s, and they replayed that much log | The pause ends once the entries have taken twice the snapshot's time to apply | By arithmetic, at most 17 s of replay in that case, and snapshots take at most half as much CPU as `apply`. With a cheaper `apply` as well, the next run had a leader 7 s after the restart |
| One sync of the whole file delays the log's next write | A sync after each 8 MB | With a script that writes 300 MB beside a log, its longest sync fell from 29, 43, 28 ms to 11, 22, 12 ms |
| The file could not be opened while its successor was written, and Raft opens it between two entries when a follower needs it | The lock covers only the rename | Found by reading |
| Each chunk of 1 MB waited for a round trip: 19 s for 310 MB at 60 ms | Chunks grow to 16 MB. Pipelining would break receivers of 0.4.0 | 1.4 s of round trips, by arithmetic |
| 8 MB of log outlasted a snapshot, so a follower that was receiving one could need the next too | 8 MB for each 64 MB of snapshot | Found by reading |
| A client hedges a slow request, so a backup or a join made every controller encode its state | The client finds a controller that answers, and then waits 30 s for it | Found by reading |

A follower was replaced from an empty disk at 500,000 nodes, which includes a backup. That took about 5 s until its start, and a rule change 15 s later was enforced in 2.4 s.
A backup is still built in memory, and a received snapshot is held there twice while it is decoded.
