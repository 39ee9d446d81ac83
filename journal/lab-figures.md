# Figures that include the slowest cases

## Problem

The audience of a figure was the set of nodes that the verdict held to `enforced`. A verdict has to be
lenient after a fault, so the figure left out the nodes that were slowest. Three runs of 22 nodes showed it:

| case | before | now |
|---|---|---|
| every controller is down for 5 s | no audience, and a null p99 | 22 nodes, 5,774 ms |
| a node has been back for 3 s, and its link delays by 1.5 s | 19 ms | 1,507 ms |
| an `operator` edits while the leader is paused | 64 ms, from the last attempt | 970 ms |

The report also had no figure for what a controller pays: connections and packets.

## Latencies

`checks/latency.rs` now has its own rule: a node counts unless it has a fault of its own at the request. The
verdicts keep theirs.

- **A node that never gets the change** before its next fault, or before the end, gives only a lower bound. Counting every
  bound would lower the median under churn, and counting none hides a change that stays queued. A bound counts if it
  exceeds every latency.
- **The clock starts when the request was due.** That includes the wait behind an earlier request. It excludes the lab's
  rendering of the policy, which is not the product's time, except for an `operator`, whose retries render again.
- **A revocation's audience** is the peers with an allowed flow. They are now also held to `enforced`.

## Packets and connections

| option | result |
|---|---|
| The controller's own counters | Rejected: they miss retransmissions and bare acknowledgements, and 0.2.0 has none to compare with |
| `TCP_INFO` of the controller's sockets | Rejected: a socket that closes in the window takes its count with it, and UDP has no such counter |
| `/proc/net/snmp` | Wrong on machines whose network is a tunnel over TCP: it counted 7.5 million segments where the interface sent 3.0 million |
| `/proc/net/dev` of the interface with the advertised address | Used where each controller has its own kernel. It includes Raft, the API and packets that are later dropped |
| The nodes' real sockets | Used otherwise. A stream adds its segments when it closes, so none is lost |

For 800 nodes and three controllers, one run each: 25.0 packets for each node from the kernels of six network
namespaces, and 18.3 from the nodes' sockets on loopback. Raft's share falls as the fleet grows, but only figures
of one method compare. Connections are counted at the controllers with `sock_diag`, because a partitioned node
keeps a socket that its controller has closed.

## Delayed datagrams

A link sent them in `poll_receive`, inside the node's turn and under the lock that the send queues needed. Tasks now
send them from eight queues, chosen by destination. A task for each datagram would be simpler, but would reorder
datagrams on a link without jitter. The gain for a hub was not measured.

## Placement

Round robin put a site's nodes on every machine, although they share a LAN. Sites now fill machines and host processes
in order. Their servers are interleaved with their scanners, so that no process gets all the servers of a large site.

## Cut-offs

The checker took any open change's deadline as a reason. The change that stands for a restore, and a renumber
that waits for approval, no longer are one. An explicit deadline now also covers what earlier open changes removed, as R9 says.
A rotation that the cluster starts after a resync was reported as saved twice; the lab now recognizes it by its actor.

## 400,000 nodes

The plan of ten times `freight.toml` takes 3 s and 216 MB. A synthetic history of 400,000 nodes, 1.1 million flows,
12 changes for every node and 19.8 million probe records took 12 s to load and 11 s to check, in 2.6 GB, with a
debug build on a busy machine.
