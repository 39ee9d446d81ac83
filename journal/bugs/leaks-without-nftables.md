# Forged sources and clear text after `nft flush ruleset`

**Found by** a model, in an earlier review. **Partly fixed.** Both cases last until the agent restores its rules, so the tests stop it.

## A LAN host forges a peer's source

**Cause.** Only nftables tested the source of a packet from another interface.

**Fix.** The `tc` filter repeats the chain `from_mesh`, with its exceptions, for the packets to the machine's own addresses.

**Tests.** `a_forged_source_is_dropped_without_nftables` failed without the fix. `the_ingress_filter_tests_sources_like_the_firewall` checks the boundaries and the UDP exceptions.

**Still open.** A first version tested every destination, and passed the tests of isolation and carriers. It was narrowed by argument: unlike nftables, the
filter also sees the frames of bridged guests and of a gateway's devices, and would drop them. So broadcasts, multicasts and forwarded packets pass, and
`a_broadcast_with_a_forged_source_is_dropped_without_nftables` is expected to fail. The rule is also omitted until an old mesh is retired, and above 512
boundaries and addresses. A packet whose transport header the program cannot load passes too.

## A program binds an underlay address

**Cause.** With a strict `rp_filter`, a routing rule lets the lookups from an underlay address skip the tunnel's table, because the lookup of a reverse
path has no mark. That rule also matched a socket that is bound to such an address.

**Fix.** The kernel looks up a reverse path with the user ID 0, so the rule now matches only that ID.

**Test.** `an_unprivileged_socket_on_an_underlay_address_sends_no_clear_text_without_nftables` failed without the fix.

**Still open.** A socket of root matches the rule. `a_root_socket_on_an_underlay_address_sends_no_clear_text_without_nftables` is expected to fail. A `tc` egress filter was not tried.
