# Timers by cohort

## Problem

The sweep of each second read every node: 39-81 ms at 500,000 nodes, in which no rule change could be applied. A dead replica's nodes were found by another scan, and marked offline in one entry.
The target is 10 ms for any entry. Times are from `benches/scale`, as in `sets-in-the-log.md`.

## Options

| option | verdict |
|---|---|
| A heap with one timer for each node | Every renewal moves an entry, and every clone of the state copies or shares a large tree. Not built |
| One lower bound for each 64 nodes | Chosen for leases. A renewal costs nothing, and a block is read again about once in a lease |
| Recording each node's transitions, so that nothing is scanned | Every writer of presence, acks and settings has to take part, and a missed one is a wrong cut-off. Not built |
| Bitmaps of the nodes that can be silent, judged as before | Chosen. The result is the same at state version 5, so its replay tests check it |

At version 6 the IDs are also divided over the second: each entry judges those that are due, once they are 16,384. A node's status can then be up to a second old when a deadline reads it. That cuts off
nobody early, because the cut-off also needs the node's current silence to have lasted (R18). A mesh of under 16,384 nodes has one cohort, and behaves as before.

## Each step's own gain

The longest entry, in ms, of one run for each column. The failures run beside a reader, whose clone makes the first write to a node copy its leaf.

| case | before | timers and cohorts | smaller batches, bitmaps in the search | offline times in a column, three runs |
|---|---|---|---|---|
| idle | 39-81 | 5 | 7 | 6-7 |
| 100,000 nodes go offline | 168 | 39 | 10-16 | **14-24** |
| they return | 11 | 13 | 9-14 | **11-13** |
| a replica with 60,000 sessions dies | 81 | 41 | 3 | 2, 3, **43** |
| the first second of a rule change that no node acknowledges | 416 | 392 | 1 | 1 |
| its `step_timeout` passes | | | **277-441** | **489-568** |
| a rule change that adds access, after 100,000 nodes went offline | 281 | 227 | **121-307** | **150-193** |

An idle replica still spends about 3% of a core here, as against 4% before. The first two figures for the dead replica include the entries that moved its nodes there.

## What still misses

- **The search for open flows,** if most of the fleet has not acknowledged a removal after `step_timeout`. It lists a million directed pairs. It now waits for that timeout while an eighth of the fleet
  lacks the change, so a slow rollout no longer starts it. The acknowledgements that close those pairs take 50-96 ms.
- **Admission barriers** for 200,000 pairs, once for each outage. They must be set before the generation is published, so dividing them among entries would delay the change as much. Recording the
  rules in place of each pair's services would make the entry cheap, and move that work to the next removal.
- **A retag of every node** (1 s), **the first policy** (50-80 ms), and a deadline or lease that cuts off tens of thousands of nodes in one sweep, which was not measured.
