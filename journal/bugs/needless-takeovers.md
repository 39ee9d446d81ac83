# A standby's port flap and a split LAN caused needless takeovers

A model tester found it on release 0.5.0. The split caused 25 in 15 s. The report's third case, a shared uplink, [was already fixed](../gateway-failover.md#a-failed-uplink).

**Cause.** A standby counted the silence also while its own link was down, and claimed at the first ARP reply, before the next beacon. In a split LAN,
each former gateway saw a silent successor and a device that answered.

**Fix.** A standby needs answers in three ticks of the silence. It probes from the third tick and claims in the sixth, so a takeover is no slower.

A status already says whether its sender has heard the active gateway of this term. One claim without that is accepted, because the active gateway may have
failed while the claimant was off. After it, each other gateway's claim waits until that gateway has heard the active one, or the active one is offline. It needs state version 7.

| option for a split | why not |
|---|---|
| A growing delay between claims | The loop only slows down, and so does a real takeover |
| Refuse every unheard claim while the active gateway is connected | One takeover instead of two, but a restarted standby could not replace a gateway that has lost only its LAN cable |

**Cost.** During a split, a takeover waits for the controllers' failure detection. One probe in each tick continues while a claim is open.

**Tests.** `a_standby_whose_link_returns_listens_for_beacons_before_it_claims`, `gateways_that_do_not_hear_each_other_take_no_turns` and
`a_split_lan_causes_at_most_two_takeovers_until_the_active_gateway_fails`. All failed before the fix.
