# A takeover without a controller ended the flows between devices

A model tester found it on release 0.5.0. Each device still reached other nodes.

**Cause.** Each copy had the other's endpoint on the failed gateway. Only a controller or its relay could have corrected that.

**Fix.** While a standby runs copies, its supervisor tells each node at which local port the others listen.

**Test.** `two_devices_reach_each_other_after_a_takeover_without_a_controller_or_a_relay`, which failed before the fix.

The same report had a UDP flow to a retired address, which a takeover ended. [The mirror of UDP flows](../gateway-failover.md#udp-flows) had already fixed
that, so `a_udp_flow_to_a_retired_address_continues_after_a_takeover` was not seen to fail.
