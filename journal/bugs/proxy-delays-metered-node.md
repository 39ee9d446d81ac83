# A stalled proxy delayed a removal by 28 s

**Found by** a model tester.

**Symptom.** A metered node behind a stalled proxy lost the controllers' datagrams for 7 s, and carried a removed flow for 28 s.

**Cause.** Its heartbeats were 25 s apart, so the 5 s of R30 depended on prompts. Those are datagrams, and the last came after 6
s.

**Fix.** Through a proxy, every node sends a heartbeat each 2 s, so the bound needs no prompt. For direct connections, the last
prompt repeats every 2 s for 30 s, and a metered node whose home relay is silent tests its connection. A direct metered node that
loses both its controller and every prompt still needs up to 30 s.

**Tests.** `a_proxy_delays_a_rule_change_for_less_than_five_seconds_without_prompts`,
`a_metered_node_is_prompted_again_after_the_first_prompts_are_lost` and
`a_metered_node_whose_relays_are_silent_tests_its_control_connection` in `ceview-sim`, which failed without the fix. The
simulation no longer exempts a metered node that is behind a proxy.

**Failed attempts.** The new timing made an older test fail. The only sender of the prompt at 3 s was the controller from which
the node awaited a `Welcome`, and which it could not reach. Two replicas now send that prompt.

**Cost.** An idle metered node behind NAT and a proxy uses 11.2 MB a day. Without a proxy, it pays nothing for this.
