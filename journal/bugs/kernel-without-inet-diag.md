# A `--tun` node without `CONFIG_INET_DIAG` carried nothing

**Found by** a model tester.

**Symptom.** The node said `forwarding` and passed no packet. `doctor` blamed a firewall.

**Cause.** Each update of the kernel lists the sockets, and only UDP had a fallback. The interface passes packets only after one whole update, and `doctor`
took any error of an update for a warning.

**Fix.** Any failure of `sock_diag` falls back to `/proc/net`. If no update has succeeded, for whatever reason, `doctor` fails with that error and skips the
firewall's check.

**Cost.** On such a kernel, a socket that listens only for IPv6 counts as an IPv4 listener too, and ended connections get a reset but no abort.

**Tests.** `a_node_carries_traffic_and_finds_listeners_on_a_kernel_without_inet_diag` and `doctor_fails_for_an_interface_that_was_never_configured`.
