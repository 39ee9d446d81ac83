# How a host stores thousands of nodes

## Problem

R4 puts a durable write between enforcing a generation and acknowledging it. A rule change for every
node is therefore 4,750 writes in each of eight host processes, at the same moment as the other nodes
are still receiving it. A hub's view is megabytes, and its rule change is a hundred bytes.

## Options

| layout | cost of one rule change on a host | verdict |
|---|---|---|
| the whole view in one row for each node | every view is rewritten, the hub's too | rejected without building it |
| checkpoint, and log rows keyed by (node, sequence) | each node's row lands in another B-tree leaf: about 4,750 pages, 19 MB | rejected on that estimate |
| checkpoint, and log rows keyed by (sequence, node) | appends are sequential, but a checkpoint deletes a row from each of hundreds of pages, which is the same total | rejected on that estimate |
| checkpoint, and the records of all nodes packed into 4,000-byte chunks | about 120 sequential pages at 100 bytes a record; a chunk is deleted whole | built |

The chunks have reference counts in memory, which one scan rebuilds when the file is opened. A stopped
node pins the chunks that hold its records, and no others. A node writes a checkpoint when its log
outweighs its view by a factor between 1 and 3 that is random for each node. With one threshold, a
single rule change would checkpoint the whole fleet.

Keys live in a separate header row and never in the log, so that retiring a key removes it from the
live data in the same transaction as the generation that retires it.

## Acks yield to enforcement

The writer holds a commit back while at least 24 writes arrive every 3 ms, for at most 150 ms. The
nodes that already enforce a change then stay asleep until the rest of their host has it. A single
node never waits.

The first limit was 60 ms, half as long as a fan-out to 40,000 nodes. The median p99 was 142 ms in one
run with 60 ms, and 138, 145, 140 and 119 ms in four with 150 ms on the same machine, and the worst
`enforced` stayed near 300 ms. That is inside the noise: the longer limit is kept because it costs
nothing that could be measured, and not for a proven gain.

## Failure

After an I/O error redb refuses all work, so the writer closes the file and opens it for the next
request. Whether the failed commit reached the disk is unknown, so each affected node retries with a
full checkpoint instead of appending again. That also bounds memory: a node that cannot write queues
nothing. The file is verified on opening, since a plain open of a damaged file may panic.

## Measured

38,000 nodes without tunnels in 8 processes of 4 threads, 5 controllers, on 32 shared cores with a load
average near 60. Ten rule changes for every node were complete, which includes the write and the
committed ack, after 154 to 203 ms (median 165 ms). One host's data directory was 14 MB after those, a
rotation and a renumber. The hosts used 1.1 GB together, 29 KB for each node.
