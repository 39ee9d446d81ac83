# The firewall check of an adoption missed rules

The first start then opened a port that the host denied on the old interface.

| found by | missed | fix | test |
|---|---|---|---|
| a known issue | `ingress` and `egress` chains, `fib` expressions, and `iifgroup` and `iifkind` | A chain's devices count as a test of the interface in each of its rules and in its policy. The expressions load a property of an interface, as `iifname` does | `the_first_start_opens_no_port_that_a_device_chain_a_route_lookup_or_a_group_denies` |
| a model tester | Every table of `iptables-legacy` but `filter`, under the packaged unit's user, who cannot list them | It reads all five, except those whose module is not loaded | `an_agent_that_cannot_list_the_legacy_tables_checks_each_of_them` |
| a model tester | Every rule, at the next start of a filtering machine that was taken back, because the boot record made that look like a reboot | The interface's alias names the data directory, and `remove-tun` deletes the record | `the_start_after_a_machine_was_taken_back_checks_its_firewall` |
| a model tester | `-m devgroup`, and the strong-host rule `fib daddr . iif type`, which cut the machine off. Every unknown expression was compared as bytes, and so taken as independent of the interface | `devgroup` is evaluated. Only listed expressions count as independent, and any other refuses the start | `the_first_start_refuses_each_expression_that_can_depend_on_the_interface` |
| a known issue | `tc` filters | A filter of the old interface with an action, a policer or a program refuses the start, on any qdisc or class. Filters are not compared, because the agent's interface does not exist yet | `the_first_start_opens_no_port_that_a_tc_filter_denies` |
| a model tester | Every rule, if the machine had rebooted before `remove-tun`, because only the interface's alias named the data directory. The next boot also closed the old mesh's range | `close-ranges` writes a link to the directory under `/run`, which lasts as long as its routes | `a_machine_that_is_taken_back_after_a_reboot_checks_its_firewall` |

The tests failed before the fixes. The last one deletes the interface and the routes, and runs `close-ranges`, as a boot with the enabled unit does.

**A reboot without `close-ranges`.** A model tester showed that the last fix is partial. With a disabled unit, or a plain binary, nothing names the directory after a reboot, so
`remove-tun` leaves the record and the next start skips the check. No further fix was tried. A fallback to `/var/lib/ceview-agent` would cover only the packaged directory.
`a_machine_that_is_taken_back_after_a_reboot_without_close_ranges_checks_its_firewall` is expected to fail.

Programs that are attached with XDP or tcx are not read. Listing those of tcx needs the system call `bpf`, which the packaged unit forbids.

**Cost.** If `ip_tables` is built into the kernel, the check without root creates the empty tables. Some harmless rules refuse the start too, such as one with an ipset of addresses and ports. So does a `tc` filter that only polices or mirrors.
