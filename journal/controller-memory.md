# Controller memory

The target is 500 MB at 40,000 nodes. The first full runs peaked at 598-627 MB, on one machine and on 100.
The peak comes in the middle of a rotation, when 900,000 undelivered key edits are in the state. A
snapshot then had 98 MB against 19 MB at rest, because serde writes a shared key once for each recipient.

| change, in order | peak RSS of the largest controller, MB | runs |
|---|---|---|
| none | 598, 608, 625, 627 | 4 |
| huge pages off everywhere, by itself | 501 | 1 |
| snapshots streamed to the file, by itself | 544 | 1 |
| streamed, and huge pages off in controllers only | 463, 471, 484 | 3 |

The snapshot was encoded into one vector, which doubled as it grew, and then moved to make room for its
header. It now passes through a 256 KB buffer, and the hash is written into the header at the end.

Huge pages stay on in hosts of many nodes, where they are worth time (`fan-out.md`).

Not tried: storing each edit once in a pending generation and letting deltas refer to it by index. It
would shrink the mid-rotation snapshot several times, and changes the stored format.
