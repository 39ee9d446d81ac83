# A renumber completed and stranded devices

A model tester found it on release 0.5.0. A renumber into a device's LAN, or to a range that the device did not route to its gateway, completed and left it `live` and unreachable.

**Cause.** Only `--tun` nodes reported their networks, and no gate looked at a device's routes.

**Fix.** Gateways report their subnet, and a plan that covers it is refused. The gateway pings each LAN device from its node's old and new address, and the node's address report
carries the result ahead of its acknowledgement. A device that answers only the old one holds the renumber as a listener does (R25), under the same gate. A flow to its old
address comes from an old address (R14), so its peers can switch.

**Cost.** A silent device switches 1 s later. It cannot be checked, and holding every renumber for each printer that is switched off would make operators override them all.

**Tests.** `devices::renumbers` in `ceview-rollout`, and `a_renumber_waits_for_a_device_that_lacks_the_new_route`.
