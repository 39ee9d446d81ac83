# Overload in the simulation

## Problem

A rotation overflowed the controllers' interfaces on 56 machines, and no test on one machine could show it: loopback
has no queue, and the simulation handed notices straight to connections.

## The model

`cargo test -p ceview-sim --test overload -- --nocapture` runs 9,000 production nodes and three replicas in three
regions, 30 and 60 ms apart. Six of ten nodes are nearest to the leader. Each node is peered with one of three hubs, and
sends no traffic. All keys are rotated, with a rule change for every node after 0.5 and 1 s.

Each replica has a queue of 1,000 packets at 120,000 a second. Updates, bare TCP ACKs, prompts, relay datagrams and Raft
share it. A dropped segment waits 200 ms and a round trip, unless a later segment reveals the loss. ACKs follow a model
of Linux's delayed and quick ACKs, which was not compared with a capture. CPU time and TLS handshakes are free.

Two mistakes in the harness came first. With steps of 4 ms and an unlimited interface during enrollment, even a million
packets a second had drops. And sockets sent in the order of their IDs and not of their release, which more than doubled
the measured rate. They are now woken as the controller's tasks are.

## Each mechanism

Packets from the controllers for each node, from the start of the rotation until 5 s after `enforced`. Each row is one
deterministic run, and the latency is the worse rule change's. The older mechanisms were restored in the working tree
for these runs, so the rows are not release 0.2.0 itself.

| behavior | packets | drops | p99; last node, ms | `enforced`, ms | busiest replica's nodes | test |
|---|---|---|---|---|---|---|
| **current** | 16.57 | 0 | 101; 210 | 1,360 | 3,264 | passes |
| with pings and loss probes | 16.69 | 0 | 147; 189 | 1,339 | 3,388 | fails on idle packets |
| no hold of waves | 16.57 | 0 | 101; 138 | 1,188 | 3,264 | passes |
| one window | 16.57 | 0 | 99; 211 | 1,363 | 3,264 | passes |
| nearest controller, no redirects | 16.45 | 25 | 206; 219 | 1,325 | 4,608 | fails |
| rate from round trips, window 900 | 15.89 | 12,523 | 268; 427 | 1,519 | 3,379 | fails |
| all five, as in 0.2.0 | 15.52 | 16,500 | 114; 271 | 1,000 | 4,500 | fails |
| current, at 60,000 a second | 16.66 | 0 | 160; 206 | 1,346 | 3,315 | |
| as in 0.2.0, at 60,000 | 18.70 | 36,118 | 309; 441 | 1,463 | 5,187 | |
| current, at 30,000 | 15.21 | 6,219 | 248; 405 | 1,970 | 3,466 | |

The model reproduces the drops, but not the collapse: no row has 26 to 35 packets, and no node moves. That took busy
processors or a larger fleet. The hold and the second window gain nothing here, where a step has only two waves, so
their unit tests alone guard them. Below about 40,000 packets a second, the pacer's minimum rate overflows the queue.

## The pacer

The first run of the redesigned fan-out dropped 13,486 packets, with a p99 of 419 ms. The pacer subtracted each node's
shortest round trip from its receipt. A node has the same position in every burst, so all its samples include the queue,
and the rate came out at up to 450,000 a second on an interface of 60,000. Without loss probes, each drop then cost 200 ms.

| pacer, window 900 | drops at 120,000 | at 60,000 |
|---|---|---|
| rate from round trips | 13,486 | 20,531 |
| rate between two receipts, halved; a receipt also drains the queue | 2,127 | 7,962 |
| the same, and only the rate drains it | 163 | 1,016 |
| **the same, at 40% of the rate** | 0 | 299 |

Following receipts at the full rate fails because the TCP ACKs come 40 ms later, on top of it. The window of 900 still
dropped 100 to 185 packets in three of four seeds. With 600 none did, and the p99 rose from about 85 to 95 ms.

## The remaining packets

The 16.57 are 6.15 updates, 8.00 bare ACKs, 2.02 answers to heartbeats, 0.36 for Raft and 0.04 for relays. An idle node
gets only the answers to its heartbeats. Four steps and two rule changes take 14 packets on a direct TCP connection, so
the target of 10 needs fewer steps, or proxies. These are avoidable, and were left:

- `ConfirmKeys` follows the switch's acknowledgement by 50 ms, also on a node without sessions: one ACK.
- After a delayed ACK, Linux acknowledges the next heartbeat before it is answered: one ACK.
- Some nodes get their own key's retirement and their hub's as two updates.
