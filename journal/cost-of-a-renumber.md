# What a renumber costs the controllers

## Problem

On real machines, 500,000 full agents collapsed three seconds into a renumber (`half-a-million-agents.md`). As many control-only nodes pass it on one machine.

## Address reports

We looked for what a full agent sends in a renumber and a control-only node does not. A userspace node scanned its flows 2 to 4 s after the accept step, and sent an address report. It repeated that
3 s later if it or a peer had switched meanwhile. No credit paced these reports. At 500,000 nodes they are 250,000 a second, each in a TLS record and in the log, which the leader
sends to 15 followers. The time matches the collapse, but no run has shown that it was the cause. With dedicated relays the renumber did finish, and then made 93 bytes of log for each node, against 4.5 with control-only nodes.

| option | verdict |
|---|---|
| The controller asks for each report, as credit allows | Not built. It needs a new message and a queue of nodes in the state, for reports that no gate reads |
| The controller commits them more slowly | Rejected on paper. Their packets have arrived by then, and they would hold the node's later reports |
| A node waits a further second for each 4,096 of its ID | Chosen. IDs are consecutive, so the fleet's first reports come at 4,096 a second |

On real machines it went from 33 s to 6.7 s, and from 93 to 8.9 bytes of log for each node. Those are single runs, and the second had more machines and another fix for the relays.

A renumber that retires by itself then ends before most nodes of a large fleet have reported. With `--manual-retire`, `change old-addresses` is complete after two minutes at 500,000 nodes.
A kernel interface still reports before its acknowledgement, which gates read and credit paces. Agents of 0.4.0 report as before.

## What credit paces

Only the switch takes credit. The accept step and the retirement are one generation each, which the fan-out paces by the interface, and holds while reports are backlogged. But the new
ranges went to every node first, as a notice of a higher priority. It was released in a write of its own, and took the accept step past that hold. The retirement repeated the same ranges.

| change | its own gain |
|---|---|
| The ranges have a transition's priority, and enter a mailbox together with the step | Up to one write less for each node. Not measured in the lab |
| The retirement announces the ranges only if it drops one | One TLS message, and one write of each node's header to its disk. Small updates can stay in shared frames |
| A notice for all nodes is one bitmap | A replica queued 500,000 notices in the entry, and looked each up. `benches/scale` had hidden that, because it watches a sixteenth of the nodes |
| A renumber starts a pass over the peerings only if a literal selects peerings that are made ahead of use | The switch takes 2.0 s of `apply` in `benches/scale` instead of 3.3 to 3.8 s, and its longest entry 12 ms instead of 19. One run, against two |
| The policy tests keep their classes of nodes, and read only the column of addresses again | The first rule change after the start took 920 ms to parse on real machines. Not measured since |

In `benches/scale`, a scanner gets about 660 bytes in four messages until the renumber is enforced, a server 6 KB in six, and a central server 19 KB in 115. On real machines the
controllers sent 2.6 packets and 1,170 bytes for each node, before these changes.

## Clones

`apply` copies each leaf that it writes while a clone exists. The start of a renumber takes 230 ms in `benches/scale`, and took 440 to 1,000 ms on real machines. We take the difference for a snapshot's
clone, but have no profile of it. In a profile of a controller with 250,000 nodes, copies and the kernel were about 16% of `apply`, and no other function had 5%.

| change | reason |
|---|---|
| A busy replica postpones its snapshot until it has been quiet for four times a snapshot's duration, or a restart would replay for ten times that | Each replica wrote three snapshots of 300 MB in a rotation, and the slowest replica sets the pace. A restart in a transition can now replay for 30 s instead of 15. The gain is not measured |
| The survey of each second counts sessions from bitmaps | It read every node under a clone, for at least 1% of a core at 250,000 nodes |

## What failed, and what remains

- Loading 64 records ahead of the loops of the start and the retirement left them at 230 and 135 ms, against 229 to 245 and 123 to 137 ms without it. It is removed, in "Remove the preloading of records".
- **The start and the retirement still hold the state for over 100 ms.** No runtime waits for that lock, but later entries and admissions do. Half of the time is in two passes over the records. Addresses in a column of their own would
  end those, and the copies beside a snapshot.
- The first second of a rotation fills the leader's interface with key offers, because credit grows until they wait for 200 ms. Keeping the requests at the minimum window would prevent that, and by arithmetic add about 10 s. It was not tried.

## Many small sites

`small-sites-control-300000.toml` **did not finish** in six minutes on 16 cores, which its 16 controllers and its nodes saturated. Enrollment took 82 s. The first policy took 51 s, with an entry of 3.5 s, and the controllers
then sent 180,000 nodes away. With 70,000 of those nodes and five controllers it passes: a rule change for every node has a p99 of 550 to 910 ms for control-only nodes, a rotation takes 6.5 s and a
renumber 3.3 s. `apply` was 15% of a controller's time there.
