# 400,000 nodes

`freight-400000.toml` had never finished enrolling. These are its runs with ten controllers in one region, on 47 machines for the first and 56
of 8 cores for the others. Each ran once, on other machines than the last.

| run | change | enrollment | first contact | rotation |
|---|---|---|---|---|
| 1 | ten controllers | 90 s | 135 s | stopped by us |
| 2 | a faster `apply` (`fleet-scale-apply.md`) | 82 s | **never**: 125,000 flows had no reply after 300 s | |
| 3 | heartbeats are answered while updates or reports wait | 194 s | about 60 s | **never**: the controllers lost their nodes and their leader |
| 4 | smaller batches of key offers, and no steps behind a backlog of reports | 121 s | 59 s | `enforced` after 83 s, with no violation |

## Enrollment

We suspected the size of the first views, and were wrong. Every node starts with a direct dial. A controller accepts about 3,500 connections a
second and enrolls 200 to 700 of them: its interface is full, and a slow answer makes a node race further controllers. Ten controllers get through.

## Overload made nodes move

A move costs about ten times the packets of a heartbeat, and a node that gives up on its proxy dials directly. Once that started, the interfaces
stayed full. Three things started it:

- A heartbeat took the node's waiting updates past the pacer, because its answer advanced the node to the head. The first policy is 80 MB for each
  controller, over 3 s of its interface, so after 2 s all of it left at once. A heartbeat is now answered without an update while the mailbox is held.
- A connection whose report found the queue full stopped reading, and so answered no heartbeat. It now reads until 16 reports wait.
- A batch could hold 8,192 key offers, 1.4 MB, which the leader sends to nine followers. One from each controller is 120 MB, and these interfaces carried
  10 to 40 MB a second. A batch then takes over 3.5 s, at which a controller sends its nodes away. It now holds 1,024 offers, and a controller releases
  no step while more reports wait than its next batch takes.

The first two went into run 3 together, and the last two changes into run 4. The causes are inferred from interface counters and logs.

## The limit

A rule change for every node took 512 to 684 ms. The request takes about 0.2 s to be saved, 0.1 s of that for a policy of 18,200 grants, and the busiest
controller has 69,000 sessions where the mean is 38,000: proxies keep the controller that answered fastest during the enrollment.

In the rotation `apply` is busy for 84 to 96% of one core throughout. A rule change then reached 99% of the nodes in 1.6 and 2.7 s, and in the renumber
in 5.2 and 0.7 s. Its acknowledgements wait behind the key offers, so the first was `enforced` only after 34 s.
