# Tracing a flow from the operator's desk

## Problem

With a host firewall that dropped port 443, `policy explain` said `allowed` and no node was failing. Sessions, paths and drops were only in `status` and `doctor`,
on each machine. The goal was one command that names the cause within 2 s, writes nothing to Raft, and cannot pass a forbidden flow.

## Choices

These alternatives were weighed on paper. None was built.

| question | choice | alternative, and why not |
|---|---|---|
| Who names the cause? | The controller. A node reports observations | The source's agent: it sees one end only, and the wording would add to a binary with a size limit and need a fleet upgrade for each fix |
| What is the probe? | A real SYN, datagram or echo request, passed to the data plane like an application's packet | A tunnel message of its own: it would skip the filters and the destination's kernel, which is where the missing fault was. A real `connect`: the service would see a connection, and a device's node has no stack |
| How does the destination see it? | Three steps: watch, probe, inspect | One round to both ends: the probe can overtake the query, and then "did not arrive" is a guess. With three steps that claim is made only if the watch was confirmed |
| What if the ends are not peers? | The destination checks its own rules, and delivers the probe locally. `--peer` requests the peering | Always peering: a peering is a Raft entry and a generation, and then counts in every gate for 6 hours. Never probing: the host firewall and the closed port would stay hidden on any mesh with large groups |
| Which controller asks? | All of them, and the first answer counts | Only the one in the saved state: that lags behind a node that has just moved, which is when operators trace |
| How does `doctor` fit in 2 s? | Its TLS, UDP and firewall probes run at once, each is cancelled at the limit, and a failure that rests on a cancelled probe becomes `inconclusive` | One timeout around everything: one dead controller would leave no finding at all |

The probe starts at the source's filter, so it cannot show the source's own routes and firewall. The `doctor` already had a test for those that captures the
kernel's SYN and answers it locally. A trace runs it beside the probe.

The 2 s are split into 0.4 s for the watch, 0.76 s for the probe, 0.3 s for the round trip to the source, and the rest up to 1.84 s for the last step. A step
ends when its answer arrives, so only silence takes that long.

## What would have given wrong answers

- **A probe is a flow,** so it made its rule look used in `policy usage`, and would have counted against `--max-ended`. Recognizing probes by a fixed source port would let any
  application hide its traffic. Each end now marks the one flow that a controller has named. Until that end's last step, at most the trace's time limit, a usage query still sees it.
- **The source's own filter refuses with a reset,** which looks like a closed port. The refusal's event precedes that packet, and the first answer counts.
- **`--expose` completes a handshake after 300 ms** even if its target is silent. The destination times its answer, and the verdict is then `unknown`.
- **A gateway remembers a MAC address for 10 s,** so a device that was just switched off looked present. A trace forces an ARP request.
- **A reset can come from a firewall.** The destination lists its listeners, and a reset for a port that has one is blamed on the firewall.
- **The drop counters had no peer and no time.** The data plane now keeps its last 16 kinds of drop. The node sends all of them and the controller selects, because a node
  must not learn the address of one that the rules hide from it.

Silence from a UDP port stays `unknown`. Nothing on the way tells a quiet service from a firewall.

## Measurements

Three controllers and 40,002 live agents ran on 16 cores of one machine, on loopback, in a development build. The policy had 1,002 rules. Each time is that of
the whole command, in ms.

| command | runs | median | worst |
|---|---|---|---|
| `policy explain`, for comparison | 20 | 18 | 26 |
| `trace`: reachable; closed port; denied; `--no-probe` | 20 each | 23; 24; 20; 19 | 32; 31; 26; 28 |
| `trace` with a stopped destination | 3 | 1,857 | 1,857 |
| `doctor --node` | 8 | 26 | 34 |

A rule change for 40,000 nodes was `enforced` after 387, 283, 331, 325, 351, 339, 321, 319 and 278 ms without traces. In alternating groups of three, with about five traces a
second, it took 331, 285, 307, 331, 322, 310, 302, 354 and 299 ms. The two traced nodes were not in that change's audience, so this shows only the load on the controllers.

The static agent had 9,079,072 bytes before this work and 9,635,360 after it. The second figure also includes reloads, sites, access grants and dedicated relays,
so the share of traces is not known.

## A block that no end enforces

A tester traced a working flow between two isolated nodes, one of them cut off, and got `blocked`. A revocation and a removed rule had the same fault: the saved
state was taken for the ends' views. If neither end reports, both hold leases, and neither is known to have the change, the verdict is now `unknown`. The state does not
record the generation of a cut-off, so any backlog of the other end counts as lacking it. That errs toward `unknown`.
