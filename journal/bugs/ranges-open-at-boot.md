# `--tun` closed no range between a boot and the agent's start

**Found by** a model's review of the documents, where it was an assumption.

**Symptom.** After a reboot, a program that started before the agent sent packets for mesh addresses to the default gateway, in clear text.

**Cause.** The routes live only in the kernel, and the agent starts after the network.

**Fix.** `ceview close-ranges` installs the agent's own fallback routes, exclusions and routing rules from a copy of the store, which has each range before a
program can use it. Both packages have a unit that runs it before `network-pre.target`. The agent's unit wants that unit, so it needs no enabling.

The file `tun-interface` says that `--tun` has routed the ranges. Reading the agent's options instead would have closed them on a machine whose first start
was refused, or that only observes an old mesh. Starting the whole agent before the network would have stopped it after the network, without releasing its lease.

**Cost.** One more file, and one short process before the network starts. A machine whose agent cannot start has no route to the ranges, as after a stop.

**What remains.** Nothing is closed in an initramfs, without the package's unit, or if the disk refused the file. The boot installs no nftables rules. No test
boots a machine: one runs the units under a real systemd after `remove-tun`.

**Tests.** `only_exclusions_are_reachable_before_the_agent_starts`, `a_node_that_has_left_tun_closes_no_range`, and the end of
`package_upgrade_reloads_the_unit_and_keeps_its_connections`.

## The first start cut off the administrator

**Found by** a model tester. The first start with `--tun` ended an SSH session from a LAN in the range, and the routes outlasted the agent.

**Fix.** A start without routes and without `tun-interface` is refused while a host that would be routed into the tunnel has a TCP connection to a local
service. Refusing every collision would stop trucks from enrolling on a carrier's subnet. So a LAN without such a connection is still lost until it is
excluded, and a supervisor's retry succeeds once the session has closed.

**Test.** `the_first_start_ends_no_session_from_a_network_in_the_range`.

A model reviewer found that the routes stay for the whole boot if `--tun` has changed. An interface with a new name now deletes them once it has its own
(`an_interface_with_a_new_name_replaces_the_closed_ranges`). An agent without `--tun` only warns of them. One attempt deleted them before it dropped the unit's capability, which has to precede its
first thread. A model tester showed that a start which was then refused for its options left the ranges open, so that was taken back. `a_refused_start_without_tun_keeps_the_ranges_closed` shows that,
and `a_start_without_tun_opens_the_ranges_that_the_boot_has_closed` is expected to fail.

Such a refused start still deleted `tun-interface`, so the next boot left the ranges open, as the same tester showed. The record is now deleted once the listeners are bound.
`the_boot_after_a_refused_start_without_tun_closes_the_ranges` failed before that.

## A machine that filters an old mesh

A model tester showed that `close-ranges` left such a machine open to denied datagrams on the old interface, and stopped a hub's forwarding, until the agent ran. It installed only routes. The record now
names that interface, and the command also installs the agent's nftables table for it, and the hub's routing rule. `a_filtering_hub_forwards_and_receives_nothing_between_a_boot_and_its_agent` failed
before that. A firewall service that flushes the ruleset later in the boot deletes the table, until the agent restores it.
