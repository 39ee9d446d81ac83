# A staged change passed datagrams that both ends denied

**Found by** a model tester.

**Symptom.** Two nodes that gossip between equal UDP ports exchanged datagrams under a staged rule, although both were on the version without it.

**Cause.** A source holds both versions, so each node opened an outbound entry, and took the other's datagrams for replies. Unequal ports and protocols without ports did the same.

**Fix.** A node sets the reserved flag of the IPv4 header on a datagram whose flow its rules would not let the peer open. The receiver then requires a rule for that direction,
whatever its entry says, and clears the flag.

| option | objection |
|---|---|
| the receiver reports a denial | two first datagrams that cross are never denied, and neither is a flow whose nodes are reverted |
| flag each datagram of the entry's initiator | if only one direction is allowed and the denied end has sent first, its replies would be dropped |
| tell each source the versions of its destinations | every advance would go to every source. See [staged changes](../staged-changes.md) |
| a byte in WireGuard's padding | a full packet has no padding |

**Cost.** A UDP client's datagram is copied once more, and each flow evaluates the rules once more for each version. Neither was timed. An edit that reverses a rule between equal
ports pauses that flow until both ends have it.

**What remains.** An agent before 0.6.0 neither sets nor reads the flag.

**Test.** `two_nodes_that_both_deny_a_staged_flow_exchange_no_datagrams` sends packets through two filters. It replaces an expected failure in `ceview-rollout`, which required that
the two views differ from what they still are.
