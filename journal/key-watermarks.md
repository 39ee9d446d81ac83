# Confirming keys with watermarks

## Problem

An old key is retired when its owner and each peer have confirmed (R12). Each confirmation named its owner, so a rotation of 500,000 nodes logged
11.6 million node IDs. The switch built a bitmap of confirmers for each key, and each confirmation then removed one bit at a random place in the key table.

## Options

| option | result |
|---|---|
| A counter for each key, which a watermark decrements for each peer of its node | Rejected on paper. A hub reports every 50 ms, and each report would read all its peerings |
| A bitmap of confirmers for each wave, from which each set of reports is subtracted | Rejected on paper. With 150 waves and 20 generations in a batch, an entry needs 3,000 bitmap operations |
| The session turns lists into watermarks, so agents do not change | Rejected on paper. Each session would track the switched peers of its node |
| A watermark writes one table entry, and a scan compares keys with the table | Built |

## Design

A watermark says that no session uses a key that was switched up to generation G, except those of the listed owners. Without exceptions, one straggler
would stop its hub's watermark and hold every later key of that hub's peers. The agent sends whichever is shorter: the exceptions, or the owners that it has just
confirmed. Lists therefore stay, for hubs in the middle of their handshakes and for agents of 0.4.0. The agent finds the exceptions in its view each time,
because a set that was maintained beside the view would confirm a key falsely if it ever missed an update.

A switch lists nobody at first. Once its owner has confirmed, or after 2 s, the scan reads the owner's peerings once and stores the few nodes that are left.
So each end is read once in a rotation, and a key that an offline node holds for hours costs a scan only its short list. An entry scans for about 2 ms, and a
pause in proportion to the cost keeps scans at about 3% of a core. A small mesh has no pause, and retires in the entry of the last confirmation as before.

One case waits longer than before. A peer that was cut off at the switch, and resyncs before the list is made, now has to confirm too.

## Gain by itself

`benches/scale` with 500,000 nodes and the waves of state version 5, one run each, side by side on a busy machine. The nodes answer each wave after 100 ms.

| rotation | lists | watermarks |
|---|---|---|
| time in `apply` | 11.5 s | 7.4 s |
| log for each node | 200 B | 130 B |

Both columns use the new gate, so the first also shows what a fleet of 0.4.0 agents costs. With equal reports merged into sets (`sets-in-the-log.md`), and
offers packed into 65 bytes in place of 73, the whole rotation logs 67.5 B for each node. The 5% that are offline offer nothing, so 61 B of that are keys.

## Model check

The model's agents confirmed every key at once, so none would ever have sent an exception. `keys-watermarks` adds a session that outlasts the switch, and requires
its key to stay. The check finds a counterexample when a watermark's generation is ignored, and when its exceptions are.
