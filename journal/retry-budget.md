# Retries to absent peers, and the relays' packets

## Problem

In a rotation a hub with 1,000 absent peers filled its 5 Mbit/s uplink for 35 s, and the present peers lost replies for 5-7 s.
Three failed upgrades started a probe, which pinged every address and relay each second. After 10 s the session was suspect, and
initiations on two keys joined in. Each relay forwarded its copies, on the interface that the control connections need.

All figures are counts in virtual time, from `tests/data_plane/retries.rs` and `relay_load.rs`.

## Who waits

P3 needs a retry each second only if a packet waits for the peer. A peer that returns with traffic of its own repairs the
tunnel itself. So there are three mechanisms:

- **Background probes.** A failed upgrade only has to end the session. Its pings back off without the 1 s limit, ask no relay for
  a keepalive, and mark nothing suspect.
- **The current path.** What no traffic waits for takes a relay only after 20 s of silence, when a NAT may have dropped its mapping.
- **A budget.** After three rounds, all tunnels of a node share 40 rounds a second. A round beyond that is skipped. If traffic
  waits, it goes to the peer's addresses and home relay instead of every relay.

Datagrams for each of 200 absent gateways, with three relays:

| variant | 40 s of a rotation: from the hub; from relays | 10 s in which the hub sends to them: the same |
|---|---|---|
| 0.2.0 | 223.2; 74.3 | 54.3; 18.3 |
| all three | 10.4; 0 | 36.2; 12.2 |
| without background probes | 48.7; 14.6 | 36.2; 12.2 |
| without the current path | 27.9; 8.8 | 36.2; 12.2 |
| without the budget | 18.6; 0 | 54.3; 18.3 |

The budget was expected to do most of the work, and does the least in a rotation. It is what bounds the total, though: the
other two only lower the cost of each peer. The scenario above now has a longest gap of 236 ms, in one run on a busy machine.

Two designs were not built. A queue for the rounds over budget would be fair, but a skipped round needs no state and looks like
a loss, which every caller handles. Putting waiting traffic under the budget too would break P3 from 80 absent peers on,
because a peer that only answers cannot know who wants it.

The background probe had a side effect: it marks no session suspect, so nothing replaced the session of a peer that returned
within 20 s until the upgrade's backoff ended. Three seconds after an outage of 7 to 19 s, up to 101 of 200 leaves still used the
old key. The busier end now restarts the upgrade when a probe of three or more rounds gets an answer, which leaves none.

## Relays while a direct path works

Packets that the relays send for each leaf of a star. A site is one LAN behind one NAT, and a gateway has its own NAT and a public hub.

| case | 0.2.0 | now | change |
|---|---|---|---|
| public nodes: idle; first contact; rotation | 2 a minute; 0; 0 | the same | |
| site, first contact | 2 | 0 | behind one public IP address, the first initiation takes only direct paths |
| site, first packet after 22 s | 1 | 0 | a LAN has no mapping to lose |
| site or gateway, rotation whose answers are 0.7 s late | 2 | 0 | the current path |
| site or gateway, 10 s of one-way traffic | 32 | 2 | a probe that was answered at once keeps the next one direct |

A leaf whose hub is silent tested its own relay every 2 s. That interval now doubles up to 30 s. Skipping the test when another
peer is heard was rejected: a LAN peer says nothing about the uplink.

A node behind NAT still sends one keepalive a second, which gets no answer. It is what makes an idle node reachable within 2 s
after its NAT has dropped every mapping (`relay-failover.md`).
