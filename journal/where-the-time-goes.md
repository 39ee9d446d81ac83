# Where the time goes at 500,000 nodes

`scenarios/freight-500000.toml` ran on 113 virtual machines in three regions, 30, 30 and 60 ms apart: a coordinator, 16 controllers, 84 machines with 5,950 full agents each,
and 12 relays. The relays have 4 cores and the others 8. Their network is a userspace tunnel on the same cores, with an MTU of 60,000, and the machines' speed varies by 40%.
The lab measures every figure here ([phases](../docs/lab.md#phases)).

## The first table

Commit 265effd9, seed 47003, which passed. The rule change is the median one of four. A machine finishes with its last node.

| phase | took | limit | nodes: half, 90%, 99%, last | machines: half, 90%, last | until 90%: computing, disk, waiting | sent by the leader |
|---|---|---|---|---|---|---|
| **rule change** | p99 161 ms | 82 ms | 109, 131, 161, 220 ms | 181, 190, 220 ms | leader 38, 0, 62%; nodes 49, 1, 50% | 7 MB/s |
| enrollment | 42 s | 14 s | 18, 33, 39, 42 s | 42, 42, 42 s | leader 52, 1, 47%; nodes 21, 2, 76% | 48 MB/s |
| first contact | 31 s | 10 s | 16, 29, 30, 31 s | 31, 31, 31 s | leader 48, 0, 52%; nodes 39, 4, 56% | 21 MB/s |
| rotation | 31 s | 9 s | 24, 27, 30, 31 s | 31, 31, 31 s | leader 53, 1, 45%; nodes 42, 4, 53% | 39 MB/s |
| renumber | 6.7 s | 1.2 s | 4.7, 5.9, 6.2, 6.4 s | 6.4, 6.4, 6.4 s | leader 57, 1, 43%; nodes 44, 5, 50% | 23 MB/s |

The shares are of all cores, and "nodes" is their median machine. Sending is part of computing here: the tunnel takes 14 of the nodes' 49 points in a rule change, and 19 of the leader's 38.

### The limits

| phase | count |
|---|---|
| rule change | 2 ms to the leader, 30 for a majority, and 15 to the far regions. Then each machine applies it to 5,650 nodes, at 50 µs each on 8 cores, which is 35 ms. A controller sends its 1,720 frames in 25 ms of those |
| enrollment | The leader sends 193 bytes of log for each node to 15 replicas, at the 100 MB/s at which its interface drops packets |
| first contact | Each flow sends its first probe within 10 s |
| rotation | As for the enrollment, with 116 bytes |
| renumber | 2.6 packets for each node over 16 interfaces of 70,000 a second |

### What they waited for, and why the last were last

| phase | waiting for | the slowest 1% |
|---|---|---|
| rule change | The request's parse and tests until 25 ms, the commit until 72, `apply` until 80, and the pacing of the frames until 116 at the last controller | 76% are gateways, which are 18% of the nodes. Their public proxy can be in another region than both they and its controller, which adds up to 60 ms. Machine 18, which has a large hub, had 14% |
| enrollment | The admission pacer. `apply` took 14 s of it | 84% are on two controllers with the most nodes, so it is more work |
| first contact | `apply`, for 30 s on one thread, which adds 5.6 million peerings | 94% are on two controllers |
| rotation | `apply`, for 23 s on one thread. The waves wait for it by credit | 96% are on two controllers, whose waves came last |
| renumber | `apply`, for 6.3 s on one thread, of which the first entry took 0.4 to 1.0 s | Gateways, as above |

No phase has a long tail between machines. The rule change is at twice its limit. The other phases wait for one thread of every replica.

## The release's table

Commit 5b60920, seed 47041, on 106 machines whose hosts were contended. It is the median of three runs by its p99. With 6,170 nodes on a machine, the limit of a rule change is 86 ms. The change shown is the fourth in the log.

| phase | took | limit | nodes: half, 90%, 99%, last | machines: half, 90%, last | until 90%: computing, disk, stolen, waiting | sent by the leader |
|---|---|---|---|---|---|---|
| **rule change** | p99 201 ms | 86 ms | 122, 155, 201, 291 ms | 235, 250, 291 ms | leader 28, 1, 0, 71%; nodes 45, 0, 2, 49% | 7 MB/s |
| enrollment | 41 s | 15 s | 16, 30, 38, 41 s | 40, 41, 41 s | leader 46, 1, 1, 52%; nodes 26, 2, 4, 67% | 52 MB/s |
| first contact | 40 s | 10 s | 17, 38, 40, 40 s | 40, 40, 40 s | leader 38, 0, 1, 60%; nodes 35, 4, 7, 51% | 20 MB/s |
| rotation | 41 s | 10 s | 21, 22, 23, 41 s | 41, 41, 41 s | leader 47, 1, 1, 52%; nodes 44, 3, 6, 47% | 41 MB/s |
| renumber | 7.2 s | 1.2 s | 4.5, 5.7, 6.2, 6.5 s | 6.4, 6.5, 6.5 s | leader 53, 0, 0, 46%; nodes 42, 4, 4, 48% | 22 MB/s |

The rule change's tail is now **slower machines**: in its four changes, two machines had 43 to 73% of the slowest 1%, and the worst machine lost 45 to 62% of its CPU time to its host. The rotation has a
tail of 18 s for its last 1%, two thirds of it on one controller. The slowest replica spent 35 s in `apply`, against 23 s in the first table. We did not separate a slow machine from more work there.

## The slowest change of a fault run

`freight-500000-faults.toml` with commit 46da461d and seed 5010, on 101 machines, of which 72 had about 6,600 nodes each. The run failed, with 161 flows that had gaps of up to 30 s.
The slowest change came 31 s after a partition of five machines had healed. The limits are counted as above, and that during the power loss adds the 0.4 s of an election.

| phase | took | limit | nodes: half, 90%, 99%, last | machines: half, 90%, last | until 90%: computing, waiting | sent by the leader |
|---|---|---|---|---|---|---|
| **the slowest change** | p99 3.2 s | 86 ms | 473, 515, 3,189, 16,624 ms | 714, 737, 16,624 ms | leader 47, 50%; nodes 36, 59% | 12 MB/s |
| the change during the leader's power loss | p99 1.2 s | 0.5 s | 590, 700, 1,173, 2,054 ms | 1,206, 1,688, 2,054 ms | | |
| a calm change, the median of four | p99 401 ms | 86 ms | 223, 268, 401, 636 ms | 438, 516, 636 ms | | |
| enrollment | 46 s | 15 s | 21, 37, 44, 46 s | 41, 44, 46 s | leader 50, 42%; nodes 27, 61% | 42 MB/s |
| first contact | 21 s | 10 s | 14, 19, 20, 21 s | 20, 20, 21 s | leader 48, 46%; nodes 44, 41% | 21 MB/s |

The rest of each share is disk and stolen time. The phase's last node leaves out those that were still without a session, and the report's is at 20.3 s.

- **Up to the 90%,** the machines waited for the leader: it had parsed the change at 350 ms, committed it at 406, applied it at 433, and released it at 502. We did not trace the first 350 ms.
- **The last ones had a fault.** Of the slowest 1%, 3,412 nodes were on machine 40 and 1,331 on machine 41, which had both been partitioned, and 93% had a new session. Those machines were 71 to 81% busy, sent
  65,000 to 71,000 packets a second, which is their interfaces' limit, and retransmitted 3,800 a second. The controllers' pacers were idle. So these nodes waited for their own machine, and not behind others at a controller.
- **The calm tail is a slower machine,** which lost up to 71% of its CPU time to its host.

### With the later admission code

Commit 38111b92, seed 5013, on as many machines. Two earlier runs of that code had [collapsed](admission-under-faults.md#the-collapse-at-500000-nodes). The slowest change was again the first after the partition.

| phase | took | limit | nodes: half, 90%, 99%, last | machines: half, 90%, last | until 90%: computing, waiting | sent by the leader |
|---|---|---|---|---|---|---|
| **the slowest change** | p99 565 ms | 86 ms | 402, 444, 565, 748 ms | 629, 709, 748 ms | leader 48, 48%; nodes 41, 53% | 8 MB/s |
| a calm change, the median of four | p99 329 ms | 86 ms | 124, 172, 329, 734 ms | 417, 508, 734 ms | | |
| enrollment | 77 s | 15 s | 22, 39, 65, 77 s | 75, 76, 77 s | leader 47, 46% | |

- **Up to the 90%,** the machines waited for the leader, which had received the change at 68 ms, parsed it at 289, committed it at 397 and released it at 441. The leader had changed during the run, and we did not trace its slow parse.
- **The last ones were on a slower machine:** 80% of the slowest 1% were on machine 48, which lost 63% of its CPU time. None had a new session.
- **The enrollment has a new tail.** Its last 2% took over 20 s, and the other two runs of this code took 68 and 72 s. We did not trace it, and it may be a cost of that code.
- **The run is no verdict.** Its set-up ended 6.5 s late, so the partition began about 4 s before its declared window. The gaps that the report lists last 3.3 to 3.5 s, which fits that, but we could not check all 110.
  The power loss hit a machine that no longer led. The rotation took 57 s and the renumber 17 s.

## What stands in the way

| phase | obstacle | measurement | next step |
|---|---|---|---|
| rule change | Thousands of lab nodes share a machine, which real nodes do not | The controllers have released it after 96 to 119 ms, and the nodes need 80 to 135 ms more | Let a gateway choose a public proxy in its own region. More machines would show the product's own tail |
| rule change in a renumber | The start is one entry that visits every node | 0.3 to 1.3 s of `apply` | Addresses in a column of their own ([cost-of-a-renumber](cost-of-a-renumber.md)) |
| rotation, first contact | One thread of each replica applies every peering | 22 to 41 s and 30 to 48 s of `apply` | Keep peerings out of the log |
| faults | An overload of the controllers sustains itself, so nodes are admitted slowly | 5 s for a lost region. A faster pacer collapsed twice | Resume sessions without a handshake |
