# Erasing a retired key from the disk

## Problem

R12 says that a node erases a retired key. The agent removed it from its header row, but redb is copy-on-write:
the old page is freed, not overwritten. The black-box check found the private key in `nodes.redb` after the
rotation was complete. An idle node never reuses the page. One kept its old key after 4 of 4 rotations, and a host
of six kept 1, 4, 6 and 5 of them.

## Options

Only the last was built.

| option | against |
|---|---|
| Search the file for the dropped secret and overwrite it | After a crash between the commit and the search, nobody knows the secret. It misses what 0.1.0 left, and writes to a file behind redb's back |
| redb's `compact` | It moves pages and truncates the file, and promises nothing about the bytes that remain |
| Keys in a file of their own | A new format, two files to keep consistent, and the old free pages still need one copy |
| Copy the rows to a new file and rename it | It costs the size of the file, and that much free space |

A copy depends on nothing inside redb, and needs no record of what was dropped, so a start can simply schedule one.

## Cost

The copy runs on the store's thread. It delays acknowledgements, and never enforcement. Three runs each, with
the reopening:

| file | copy |
|---|---|
| one node, 72 KiB | 4.1, 4.6, 6.8 ms |
| 5,000 nodes, 68 MiB, of which 37 MiB remain | 616, 439, 420 ms |

Such a host retires keys in many commits, so the copy waits one second for each whole MiB. That keeps it near 1% of
the store's time while keys retire. A file under 1 MiB is copied before the acknowledgement. A rule change writes
no header, so its commit does nothing new.

The old file's blocks stay on the device until the file system reuses them.
