# Denied traffic passed on the old interface

**Found by** model testers.

## Other addresses and IPv6

- **Symptom.** A filtering node accepted denied datagrams at a broadcast or second address, and connections over IPv6.
- **Cause.** The firewall dropped only the packets for the node's own address, and accepted the rest of the range so that a hub could forward.
- **Fix.** An `inet` table drops everything that a filtering or retired node would receive or send on that interface, except what a hub forwards within the old mesh.
  The agent's packet sockets are the only way past it. While the node observes, the table is absent, and the other rules no longer restrict what arrives there,
  so an observing hub also forwards to a LAN behind a spoke.
- **Cost.** Those flows end at `ceview adopt`, and the dry run does not list them.
- **Tests.** `a_filtering_node_passes_nothing_at_its_other_addresses`, `observing_nodes_reach_and_list_a_network_behind_a_spoke`.

## The host's own firewall

- **Symptom.** The first start opened a port that `iptables -i wg0 -j DROP` denied. On a wg-quick spoke with a default route, it stopped all mesh traffic.
- **Cause.** Packets move to `ceview0`, so a rule that names the old interface no longer applies, and wg-quick's `iifname != wg0 ... drop` starts to.
- **Fix.** The agent reads the rules over netlink and `getsockopt`, derives each chain for both interfaces, and refuses the start before it enrolls if they differ.
  Redirecting the packets back to the old interface with `tc` would have kept only inbound rules, and only until the retirement.
- **Cost.** It also refuses harmless differences, such as a hub's `-A FORWARD -i wg0 -j ACCEPT` without a copy.
- **Test.** `the_first_start_needs_a_host_firewall_that_treats_both_interfaces_alike`.

A model reviewer found that the check refused rules that treat both interfaces alike: two negations, and the rules for each pair of interfaces that firewalld 2
generates. It now also accepts a chain in which the two are alike as the input and as the output interface (`rules_for_each_pair_of_interfaces_are_alike_unless_one_is_missing`).
