# What a direct connection costs in packets

## Problem

With three regions, a rotation in 0.2.0 took three times as long as in 0.1.0. The controllers sent more packets than their
interfaces carried, Raft shared those interfaces, busy replicas looked silent, and nodes moved, which cost more packets.

The runs below are `freight-direct.toml` on 56 virtual machines of 4 or 8 cores, in regions 30, 30 and 60 ms apart, once
each. The machines differ from run to run, except where a row says otherwise. `overload-simulation.md` has each mechanism's
own effect, which these runs are too few to separate.

## A wrong count

The first run showed 59 packets for each node, and 124 for 0.2.0. The lab read TCP's counters, and these machines carry
their network in a tunnel over TCP: 7.5 million segments were 3.0 million packets at the interface. It now reads the interface.

## What was deleted, and what replaced it

| mechanism of 0.2.0 | its packets | now |
|---|---|---|
| A ping with every 16th update, and up to four for each connection | a receipt and its ACK | The node's acknowledgement is the receipt, because it no longer waits for the disk |
| A ping after an unacknowledged update | one for each node of an overloaded replica | Nothing. The pacer has to avoid the loss |
| TCP handshakes to measure every controller, then a move to the nearest | 15 or more, a TLS handshake, and up to twice a controller's share | Two random controllers race for the dial, the first with a lead of 10 ms |
| An acknowledgement of each empty range | an ACK for each heartbeat | It goes with the next heartbeat, as on metered links |
| An update for each wave of a step | up to two for each step | Transitions wait until the step's last wave |
| Heartbeats within 200 ms of each other, 2 s after each change for every node | a burst that no pacer covers | They spread over 1 s |

Keeping the nearest controller under a limit on the load was rejected on paper: it still moves a fifth of the fleet after
each enrollment, and the slowest nodes are the far ones either way. A purely random choice would give a node behind NAT a
far relay more often than the race does.

## Runs

| build | every node: p99 of the median change | worst in a transition: p99; last node | rotation `enforced` | moves | drops on five controllers |
|---|---|---|---|---|---|
| 0.2.0 | 524 ms | 2.3; 5.3 s | 10.3 s | 42,580 | 75,000 to 200,000 on each of three |
| the deletions, on the same machines | 455 ms | 0.86; 1.2 s | 4.5 s | 3,515 | 32,000 |
| the rate measured between receipts, and no read index | 484 ms | 0.99; 1.4 s | 4.7 s | 1,718 | 73,000 |
| a window of 600, and spread heartbeats | 351 ms | 1.5; 1.5 s | 5.1 s | 1,714 | 63,000 |
| the same machines, with updates at 25% of the rate and not 40% | 369 ms | 0.91; 1.6 s | 5.6 s | 2,441 | 29,000 |

About 1,600 of the moves are the 2,000 gateways, which return from their outage to another controller. The last row was not
kept: it halves the drops and gains no time.

## The limit

These interfaces dropped packets at 37,000 to 80,000 a second. A replica's 7,600 nodes need 15,200 packets for one update,
which is 0.2 to 0.4 s. A rule change that meets a step waits for the same interface, and takes that step along. A rotation is
three such rounds with their reports, and a site server's update is ten packets long.

One option could halve that, and was not built: acknowledgements as datagrams, which TCP would not acknowledge in turn. They
would need their own authentication and repair. Proxies remove more (`proxies.md`).

## A node that cannot reach a working controller

Prompts needed a replica that stops committing, so a metered node whose own path had failed stayed for 27 s. Other replicas
now prompt a metered node that owes the acknowledgement of a rule change after 1 s. Unmetered nodes were left out: their own
heartbeats find the fault, and under overload every late node would cost three more packets. They now get one prompt, after 3 s
(`hostile-proxies.md`).

With two of five controllers partitioned, nodes moved from one to the other. They now dial the sender of the prompt first,
and later rounds of prompts no longer name the failed controller, so they also reach a node that has moved.

## Enrollment at 400,000 nodes

Two runs of `freight-400000.toml` enrolled about 800 nodes a second, with the controllers' interfaces full, and were stopped at
128,000 and 92,000 nodes. The second had 32 handshakes for each host and controller where the first had 96, kept a failed one's
slot for 1 s, and backed unenrolled nodes off to 30 s. That gained nothing, and was not kept. Closing handshakes that have waited
1 s was kept, because it only removes work.

At 100,000 nodes, enrollment took 32 s, and a controller with 17,500 nodes reached its limit of 19,232 descriptors. Nothing
bounded the nodes that waited for their enrollment to commit, so the handshake permit is now held until then.
