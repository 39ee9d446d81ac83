# Raft storage and transport

## Problem

Every replica serves nodes from its own state, so a rule change is only as fast as the slowest replica's
apply. A policy entry is 0.3 to 3 MB. A killed leader may cost 1.5 s, on a machine that is also running
40,000 nodes. A full disk must stop saves and nothing else.

All timings below are from a release build with five controllers on loopback and an empty mesh, on 32
cores shared with compilers. The load average is given with each.

## The log lives in memory

openraft stops for good on any storage error, and redb refuses all work after a failed write until it is
reopened. The options for a full disk:

| option | result |
|---|---|
| let Raft stop, and restart it | a restart triggers R20, so one full disk plus one dead controller would block the cluster after space returns |
| read from redb, retry writes | a read during the reopening would be a fatal error |
| **keep the log in memory, write behind, retry forever** | chosen: reads cannot fail, and a failed write only delays its acknowledgement |

Compaction bounds that memory at 32 MiB plus an 8 MiB tail. openraft compacts by entry count alone, so
the replica triggers snapshots itself, by entries, bytes or total apply time. The commit index is written
with the next entry and never costs a sync of its own.

On a full 24 MB tmpfs, a single controller refused saves, still answered reads, and resumed without a
restart when space returned. After SIGKILL it also started on the full disk and recovered. The automated
test uses `RLIMIT_FSIZE`, which needs no root.

## Pipelined appends

openraft announces a new commit index at once, but its default transport sends one request at a time, so
the announcement would wait for the follower's sync of any later entry. The transport here pipelines up to
32 requests. It also ignores openraft's suggested timeout, the 100 ms heartbeat interval, which a 3 MB entry
on a slow disk would miss on every attempt. A command is encoded once by its proposer and is opaque bytes
until it is applied. These choices came from reading openraft's source; the sequential transport was not
built, so their separate gains are not measured.

Fifteen policies of each size, load average 70 to 89, median and maximum in ms:

| entry | proposed to applied on the last replica | of which decode and apply | last follower starts after the leader |
|---|---|---|---|
| 202 B | 3, 5 | 0.1, 0.4 | 0.4, 2.6 |
| 316 KB (2,000 rules) | 14, 27 | 1.0, 5.8 | 2.3, 5.5 |
| 3.2 MB (20,000 rules) | 64, 178 | 25, 85 | 2.1, 12 |

Five other runs of the 316 KB row had medians from 8 to 25 ms, and a worst entry of 205 ms. A profile was
flat, with no user-space function above 1%: at that load the time is scheduling and the sync. Decoding
entries ahead of their commit could save at most the 1 ms in the middle column, so it was not built.

Peak RSS after the 3.2 MB policies was 183 to 225 MB, and 149 to 178 MB with transparent huge pages off.

With a 37 MB snapshot (load average 75), encoding and storing it took 155 and 215 ms, a backup 168 ms, a join
until promotion 423 ms, and a restarted follower was current after 1.2 s, all in one term. The leader
peaked at 374 MB in that run. It then read a whole snapshot into memory for each transfer, and now
streams the file.

## Timers

An openraft follower waits for the leader's lease, which is the maximum election timeout, and then for a
random timeout. 300 to 600 ms therefore means a campaign after 0.9 to 1.2 s.

| fault on the leader | until the next saved change, five runs (ms) |
|---|---|
| SIGKILL | 1016, 1039, 1037, 1200, 1201 |
| SIGSTOP | 986, 1082, 1112, 1090, 1167 |
| SIGTERM, which hands over | 39, 49, 31, 63, 58 |

An idle cluster of a debug build kept one term for 120 s at load average 160 to 173. Raft, the API and node
serving each have their own runtime, and apply runs on a blocking thread.

## What the process tests found

- **A removal could wedge the cluster.** It judged the remaining voters by replication progress, which
  still lists a controller that died a moment ago. Removing a live voter then left a joint membership that
  could never commit. Removals and promotions now ask each controller first.
- **Moving the controllers one by one stranded a connected node.** The new list travelled with the node's
  next heartbeat, and three moves took less than one heartbeat. It is now pushed.
- **A wrong guess.** A random fault run seemed to show that an unwritable stderr kills a controller. It does
  not: the run had cut off all file writes before a new process opened its log, and that is a clean exit.

Six runs of a throwaway script then put five controllers through 120 s each of random kills, pauses, full
disks, whole-cluster restarts and 296 old disks, with a snapshot every 60 entries and debug assertions on.
All 8,115 acknowledged changes got a new, higher ID, and the cluster recovered unaided after every round.
