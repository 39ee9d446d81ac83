# What a controller writes

## The log

An idle cluster commits a tick or an empty batch some 15 times a second. Each was a transaction of redb, which copies a path in each
of its trees. The figures are `write_bytes` of a follower of three, without nodes, over 30 s, one run each.

| design | KB/s | GB a day |
|---|---|---|
| a transaction for each write | 522 | 45 |
| records in a preallocated file of 256 KiB, and a transaction when it is full | 420 | 36 |
| the same, with the file dropped from the page cache after it is created or read | 66 | 5.7 |

We had expected one page for each record at once. Writing the file's zeros had cached it in large folios, and an append dirties a whole
one: 18.8 KB for 100 bytes in a test program, against 4.2 KB after `fadvise`. What is left is one page for each commit. Fewer ticks
would lower that, and coarsen every timer.

A log of records alone would need its own compaction, lock and migration. The tail leaves those to redb, and a clean shutdown empties it.
It is used only at state version 4, because 0.2.0 would ignore it, and so lose acknowledged entries after a crash.

## Snapshots

At 400,000 nodes a snapshot has 256-321 MB. It took 2-11 s, in which the log reached the limit of 3 s of apply time again, so snapshots
ran back to back. The next one now waits for nine times the duration of the last, and the limits on entries and apply time triple while
the log is under a quarter of the snapshot's size. The price is a longer log in memory and at a restart. Not measured on a cluster.
