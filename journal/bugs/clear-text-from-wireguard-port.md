# Any datagram from the WireGuard port left in clear text

A model tester found it on release 0.3.0. A container with that source port, or a program that got it after the agent had stopped,
bypassed the tunnel.

**Cause.** The routing rule and the firewall both recognized the agent by its port.

**Fix.** Both also need the mark of the agent's socket, and the rule needs a local origin, as that for DHCP now does too. The user ID would not
tell two programs of root apart. A strict `rp_filter` looks the reverse path up without the mark, and would drop tunnel packets from an
underlay address in the mesh's range. There the rule omits the mark, and nftables alone stops local programs. The first version of
that failed its test: the kernel reads ports for that lookup only if a rule without `iif lo` needs them, so a `nop` rule does.

**Cost.** A model tester showed that a host rule which changes the mark sends direct paths to underlay addresses in the range to the relays. A mask
alone did not help, because the second route lookup also needs the `nop` rule, which is now always there. One output
chain now tests the mark before such a rule, and another restores its low byte afterwards, only for those packets
(`a_host_rule_that_marks_packets_keeps_the_direct_path_to_an_address_in_the_range`).

**Tests.** `only_the_agent_sends_outside_the_tunnel_from_the_wireguard_port`,
`a_strict_reverse_path_filter_passes_tunnel_packets_from_an_address_in_the_range`.
