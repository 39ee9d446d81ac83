# Waiting for a removal, or overlapping it

A rule change is complete when nothing that it removed can flow (R8). If both ends of such a flow are
away from the controllers and still leased, nobody can show that. Dead servers and an isolated warehouse
look the same from outside, and the second still carries traffic. The next rule change can wait (R9), or
start anyway (`--overlap`). Waiting keeps P2 to the letter: only two rule sets are ever in force.

## The measured day

`scenarios/faults/long/day-waiting.toml` compresses a day into 240 s, so 10 s is an hour. It has 200 nodes
in 20 sites, gateways that are offline 22% of the time, and 200 rule changes on a fixed schedule:

- 100 toggle a rule from every node to the central servers;
- 80 toggle a rule inside one site, each site in turn;
- 20 toggle the rule between the two servers of every site.

Both servers of one site die at 06:00, and the operator runs `confirm-down` at 10:00. Another site is
isolated from 14:00 to 16:00. `day-overlap.toml` is the same with `overlap = true`. In `day-unattended.toml`
nobody confirms, and the wait lasts until the servers' leases end.

The lease is compressed with the day, but the 2 s step timeout and the 10 s heartbeat timeout are not.
A change counts as delayed if it was seen queued for over 0.3 s. The runs shared 32 cores at a load
average of about 70 to 130, which accounts for the milliseconds and not for the waits.

| | seed | delayed changes of 200 | their median wait | longest wait | submit to applied, p99 over nodes: median change; worst |
|---|---|---|---|---|---|
| waiting | 1 | 28 | 7.6 s (46 min) | 16.4 s (99 min) | 21 ms; 16.6 s |
| | 2 | 27 | 6.5 s (39 min) | 15.6 s (94 min) | 30 ms; 15.7 s |
| | 3 | 25 | 7.3 s (44 min) | 15.5 s (93 min) | 27 ms; 15.6 s |
| overlap | 1 | 0 | | | 17 ms; 250 ms |
| | 2 | 0 | | | 17 ms; 273 ms |
| | 3 | 0 | | | 20 ms; 427 ms |
| waiting, unattended | 1 | 132 | 129 s (12.9 h) | 206 s (20.6 h) | 88.6 s; 206 s |

No run delivered a forbidden probe, of 450,000 to 600,000 sent. With overlap, the checker allows a removed
flow for as long as its change is open.

## What it shows

- **A fault alone delays nothing.** The servers were dead for 24 s, and some 20 changes passed, before
  one removed a flow between the two. Each day had just two such changes, one for each fault.
- **One such change holds all later ones** until the fault ends, whatever they touch. That made 13% of the
  day's changes late. The share follows from this mix, in which a change inside every site comes every 72
  minutes. A fleet that edits only rules to central servers never waits.
- **Offline gateways held no change.** Their peers' acknowledgements close their flows.
- **Overlap removes the delay and not the exposure.** The same two changes stayed open for 15 to 17 s either
  way, and 23 to 25 changes took over 3 s to be `complete`, because changes complete in order.
- **Without an operator, waiting costs most of a day.** The default needs someone who reacts to a held change.
  `CeviewRuleChangeOpen` alerts on one, and `change show` names the nodes and the `confirm-down` command.

## Decision

Waiting is the default again from release 0.4.0, because overlap breaks P2: see [the bug](bugs/overlap-by-default.md). The rest of
this section is the reasoning of 0.2.0, and describes `overlap=true`.

Release 0.1.0 chose waiting, so that "the next change is live" implied "the last removal is in force". That was wrong for this
fleet, in which some site is usually cut off. Waiting stops no packet of the silent pair, and it kept rollbacks and quarantines
from healthy nodes for up to a day. Overlap became the default. The unattended day then delays 0 of its 200 changes and not 132,
and the worst p99 over nodes is 53 ms and not 206 s (one run).

What waiting protected is mostly kept. Both ends filter and apply generations in order, so one rule set allows all flows of any one
node: nobody can relay between a stale flow and a newly opened one. The model check asserts that in every state, also with a hub
between two peers.

| question | answer |
|---|---|
| Does a default change release a `--no-overlap` change that is queued before it? | No. At 200 changes a day the option would last seven minutes. It queues, and `--overlap` releases both |
| Which value does an upgraded mesh get? | Overlap. Version 2 stored its default, so an operator's choice cannot be told from it. Changes that are already queued stay serial |
| Do two revoked ends hold a removal? | Only one that started while either was a member. Keeping their peering in every gate was less code, but a decommissioned site would then hold each later change open for a lease |

A cost remains. Behind an open change, a later one cannot complete past a node that has just gone silent. `policy apply` then
returns when that node counts as offline, after up to 10 s and not 2 s. The live nodes have the rules as early as before.

## Allow-all in a small mesh

`scenarios/faults/allow-all-narrowed.toml` failed at first: with three gateways offline, narrowing `*` to `*`
held the queue. In a mesh of up to 32 nodes that rule was small enough to be peered ahead of use, so gateways
that had never exchanged a packet were peers, and R8 rightly waited for them. An allow-all rule now peers
nothing ahead of use. Such a mesh needs a controller for each first contact, as a larger one always did.

From state version 6, [fewer changes wait](queue-blockers.md).
