# `--tun` did not recover from a flush of its routes

A model tester ran `ip route flush table all dev ceview0` on release 0.3.0, and had no traffic 40 s later.

**Cause.** That also deletes the address's route in the table `local`. The agent saw the address, and the kernel does not create the route again.

**Fix.** The agent adds a missing local route.

**Test.** `the_agent_repairs_its_configuration_and_leaves_it_closed`.
