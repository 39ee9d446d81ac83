# An agent without `--gateway` stayed the standby

A model tester found it on release 0.5.0. After the active gateway's removal, no new gateway could take the group, because only a standby may.

**Cause.** Only a gateway sends a status, so nothing told the controllers that it had ceased to be one.

**Fix.** An agent without those options whose data directory has `devices/` reports `is_disabled`. It leaves its groups and counts as stopped. The state keeps which
keys it has known, for a later revocation. It needs state version 7. The test is `an_agent_that_restarts_without_the_gateway_option_is_no_standby`.
