# `doctor` passed although the host's firewall dropped all overlay traffic

A model tester gave a `--tun` node an input chain that accepted only `lo` and `eth0`. No connection worked, and `doctor` exited
with status 0, because it checked only the routes into the interface.

The new check `firewall` sends a datagram to the network address of the mesh's range, and has the node write a reply to the
interface. It needs no peer and no rule. A dropped reply fails the check. A dropped request only warns, because an output chain
that lists the allowed flows has the same result. An unsolicited datagram would be simpler, but every stateful firewall drops
that.

Test: `doctor_fails_only_for_a_host_firewall_that_drops_replies`.

The first version missed a firewall that dropped only TCP. The check now also sends a SYN, which the node answers with a reset
(`doctor_notices_a_host_firewall_that_drops_only_tcp`).

The second version failed a working node, as another model tester found: its input chain accepted only one peer's address, or only
TCP. After a dropped UDP reply the check now tries TCP, also with the addresses of up to 16 peers. If one reply passes, it
only warns (`doctor_only_warns_of_a_host_firewall_that_admits_one_peer_or_only_tcp`). The first attempt wrote an unsolicited datagram
from each peer instead. A model tester showed that it passed a chain which accepts new flows and no replies, through which nothing works.

Cost: each run causes one refused peering request, and counts as a drop in `ceview status`. A failing check takes 2.8 s longer.

Limits: probes cannot enumerate a firewall's exceptions. An input chain that drops replies and accepts only some ports, or only
addresses that are not among those peers, still fails the check, although that traffic works
(`doctor_only_warns_of_a_host_firewall_that_admits_one_port`, expected to fail). A verdict of "warning" for every dropped reply would
bring back the first bug.

**Settled.** The check no longer has to enumerate the firewall. After a dropped reply it probes the TCP flows of the node's own rules in
both directions, and fails only if they cover every rule. Otherwise its verdict is `inconclusive`, with exit status 3. An inbound
probe repeats its SYN after the SYN-ACK, since a single one passes the chain that accepts only new flows. Counting the replies that
the filter has seen was not built: they can precede the firewall's last change. The cost is that a firewall which drops everything
under an allow-all rule now gives 3 instead of 1. The tests are in `system_tun/doctor.rs`.
