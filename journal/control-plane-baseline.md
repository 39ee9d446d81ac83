# The control plane of 0.4.0 under control-only nodes

This is the starting point for a redesign toward 500,000 nodes. The protocol is that of 0.4.0, in builds from the first work on state version 6. The method is in
`control-only-nodes.md`. **Figures are from control-only nodes beside 2,000 full agents, and each row is one run.**

## The machine was overloaded, so trust the counts and not the times

The runs were release builds without LTO, confined to 12 of 32 cores. Compilers and tests ran on the same cores and disk, at the load averages below.
Every time here is a wall-clock time, also that of an entry in `apply`, and includes waits for a core. Repeat these runs on an idle machine before
comparing a design with them.

| run | scenario | load average | cores obtained | result |
|---|---|---|---|---|
| A | `freight-control-100000.toml` | 39-63 | 5.0 | passed in 146 s |
| B | the same with `slow_heartbeats`, seed 2 | 104-133 | 3.1 | passed in 207 s |
| C | `freight-control-250000.toml` | 64-135 | 6.1 | **never enrolled**: 223,000 were live after 350 s, then 189,000. Stopped at 420 s |
| D | the same with `slow_heartbeats` | 63-140 | 4.2 | enrolled in 71 s. **First contact did not finish**: 92,000 of about 690,000 peerings were open after 210 s. Stopped at 330 s |
| E | `small-sites-control-300000.toml` cut to 55,000 nodes, 3 controllers, no regions, `slow_heartbeats`, only rule changes. It kept the 20,000 sites and 50,000 grants | 83-109 | 1.7 | passed in 149 s |

A repeat of A with seed 3, at a load of 37-83 on 4.8 cores, passed too. It enrolled in 26 s (A: 29), and its rotation took 23 s (32) and its renumber 9.7 s (4.6).
A rule change reached 99% of the full agents in 285-381 ms and was answered in 760-1,381 ms. Its counts were 297 B and 5.8 packets for enrollment,
7.5 B and 0.21-0.30 packets for a rule change, and 245 B and 5.1 packets for the rotation. So times vary by two between runs.

500,000 nodes were not run. By the figures below they need about 38 GB, and 27 cores while idle. Run A had 25,000 control-only nodes on two threads in each
process, and the later ones 8,000 on one.

## Cost for each node

Runs A and B, with five controllers. A includes heartbeats and B nearly none. The rotation and the renumber count until `enforced`, and include up to two rule changes.

| | log, B: A; B | packets: A; B | bytes sent: A; B | controllers' CPU, µs: A; B | entries: A; B | longest entry, ms: A; B |
|---|---|---|---|---|---|---|
| enrollment | 296; 234 | 6.1; 3.1 | 2,783; 2,021 | 937; 690 | 2,296; 2,431 | 46; 148 |
| first policy | 18; 11 | 2.0; 1.4 | 2,019; 1,603 | 106; 53 | 164; 106 | 128; 375 |
| first contact | 120; 100 | 6.3; 6.2 | 3,825; 3,854 | 527; 697 | 364; 723 | 296; 855 |
| idle, each second | 4.4; 0.1 | 0.27; 0.04 | 158; 5 | 36; 12 | 87; 70 | 40; 37 |
| rule change for every node | 7.5; 7.5 | 0.26-0.37; 0.17 | 129-167; 102 | 32-52; 27-33 | 52-119; 38-64 | 160-655; 141-310 |
| rotation | 264; 246 | 5.2; 4.8 | 2,957; 2,319 | 967; 1,193 | 681; 708 | 1,295; 2,302 |
| renumber | 26; 37 | 1.7; 1.7 | 1,390; 1,357 | 184; 215 | 178; 102 | 569; 998 |

The idle window is the 3 s after first contact, and in A still has lease renewals. The largest controller peaked at 700 MB, or 7 KB for each node of the mesh.
At 250,000 nodes, enrollment had the same counts: 238 B, 3.5 packets and 700 µs (D).

## One rule change

Milliseconds from the request, for the last controller, over four changes. A commit takes 30 ms, and reaches the last region after 45.

| stage | 4,000 nodes, dev build | A | B | E |
|---|---|---|---|---|
| parsed, with 100 tests | 3-4 | 62-257 | 94-160 | 818-1,009 |
| committed | 54-55 | 142-396 | 149-234 | 829-1,035 |
| applied | 57-58 | 236-676 | 316-392 | 880-1,175 |
| released | 57-58 | 331-695 | 413-507 | 1,695-1,915 |
| p99 of the full agents | 59-62 | 243-579 | 444-557 | 943-1,253 |
| p99 of the control-only nodes | 68-84 | 1,058-1,945 | 966-1,271 | 2,022-2,502 |
| answered | 179-188 | 1,230-2,355 | 1,325-1,531 | 2,068-2,574 |

E has two changes. The row of the control-only nodes mostly measures the lab: 100,000 of them need 1.2 to 1.7 s of CPU for one change.

## Bottlenecks, in the order in which they break a run

1. **Heartbeats.** An idle node costs the controllers 36 µs a second, which is 18 cores at 500,000. They are the one setting in which C and D differ: with them,
   enrollment slowed from 3,000 to under 200 nodes a second as live nodes took the CPU, and then lost ground. Half of that CPU was the lab's own.
2. **First contact.** It has the most bytes of any phase, and its `apply` is 88-242 µs for each node against 30-61 in enrollment. In D it ran at about 2,400 peerings a
   second after the first 20 s. The controllers logged "reports are not committing" 66 times, and handed over the leadership 12 times for lagging. Each such stall
   sends a controller's nodes away, which adds admissions to the overload.
3. **Snapshots during a storm.** In D one grew from 101 MB after enrollment to 360 MB in first contact, and took 43 s. Encoding it leads a controller's profile
   both there and in B's rotation. The backlogs of unacknowledged deltas are the likely cause of the growth; we did not check.
4. **A rotation.** It took 32 and 54 s at 100,000 nodes, of which one controller spent 25 and 44 s in `apply`. A rule change during it reached the full agents
   in 1.2 and 3.9 s. Its acknowledgements waited behind the key offers, so it was answered after 24 and 37 s, and as overdue, not as enforced. In A, 79,411 heartbeats were
   answered after over 2 s, so full agents would have left their proxies.
5. **Acknowledgements across regions.** At 4,000 nodes, where CPU does not matter, every node has a change after 84 ms, but it is answered after 179-188 ms. That alone
   is the whole budget of 180 ms at 40,000 nodes.
6. **Submission.** With 50,000 grants, parsing took 0.8 to 1.1 s for any edit, even of one site, and the first policy was one entry of 2.1 s (E). With 4,700 grants it took
   60-260 ms.
7. **Direct sessions.** A rule change costs a direct node 1.9-2.05 packets (E), and a proxied one 0.17. With a budget of 50,000 packets a second, E's pacers needed
   0.75-0.8 s from `applied` to `released` for 18,000 sessions each. 270,000 direct nodes on 16 controllers would have nearly as many.
8. **Uneven regions.** Five controllers leave one alone in its region, with a third of the sessions. Choosing the nearest controller does that by design.

Two costs outside a timeline: 40,000 enrollment tokens, one for each site and tag, took 60 s to create, and listing 100,000 nodes took 1.0-1.8 s.

## What the lab itself costs

| | aim | measured |
|---|---|---|
| memory of a control-only node | 12 KB | **37-42 KB** in the freight shape, 28 KB in E |
| CPU for a message | 6 µs | 6-9 µs in a rule change, **about 12-16 µs** for heartbeats |

About 18 KB are there before any rule or peer, and the rest is each node's own copy of its view. The profile is flat, with no function over 4% outside the kernel,
and looks like cache misses. Not tried: dropping the rustls connection after the handshake, as the controller does (`controller-memory.md`), and sharing rule sets between
nodes. CPU limited these runs long before memory did.

So one machine can measure counts, `apply`, stages up to `released`, and what breaks. It cannot show a p99 of 150 ms over 500,000 nodes, because they need 6 s of CPU for one
change. A stored snapshot would save the enrollment, a fifth of run A, and was not built.

## The same fleet before and after state version 6

Fences, stored flow tables and the new queue each add work for every node, so `scenarios/freight.toml` was run on release 0.4.0 and on commit 490a5288,
alternating, on a machine of 32 cores with no other work. All six runs passed with no violation. Times are in ms, and a median is over the 16 rule changes
for the whole fleet.

| measure | 0.4.0 | 490a5288 |
|---|---|---|
| median p99 of a rule change | 188, 134, 112 | 106, 107, 106 |
| median time until `enforced` | 476, 343, 318 | 331, 366, 314 |
| rotation, until `enforced` | 4,594, 3,776, 3,302 | 3,538, 4,705, 3,207 |
| renumber, until `enforced` | 4,186, 2,501, 2,201 | 2,024, 2,707, 1,870 |
| longest gap | 684, 412, 347 | 326, 298, 355 |
| controller memory, peak, MB | 393, 363, 336 | 378, 378, 361 |
| seconds for which the CPUs waited for their host | 110, 15, 4 | 6, 32, 1 |

The slow runs are those in which the host was contended, so this shows neither a gain nor a loss.
