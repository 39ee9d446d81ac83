# Wrong assumptions about the host

A model tester compared release 0.4.0 with the documentation of the kernel, the C libraries, systemd and Prometheus.

| symptom | cause | fix, and what was rejected |
|---|---|---|
| in a WAN outage, each short name of a LAN host took 5 s | the search domain makes it a lookup in the mesh, which waited for a controller | After one timeout, lookups wait for a round trip until a controller answers. A short timeout for all would fail first contacts during a failover |
| musl could not resolve both nodes and LAN hosts | it takes the first answer of any nameserver, and the agent refused other domains | The agent forwards them for loopback clients |
| `--tun` never forwarded without `CONFIG_INET_UDP_DIAG` | the list of UDP listeners failed | It reads `/proc/net/udp`. Ignoring them would let a renumber break a service |
| no offline start after a program had set a MAC address | the instance ID came from the first device that still had its permanent address | The directory records its last ID, which stays valid while any identifier of the machine yields it. Deriving the ID another way would have made each upgraded agent a new instance |
| SIGHUP ended the agent, and systemd did not restart it | systemd counts that signal as a clean exit | The agent ignores it without a terminal. The controller's unit restarts after it |
| `--expose udp:PORT=localhost:PORT` missed a service on `::1` | only the first address was used | A refusal moves to the next address. On loopback it arrives at once, so the datagram is repeated |
| a shaper could not add `ingress` after `remove-tun` | the `clsact` qdisc stayed | It is deleted unless another filter is on it |
| `CeviewFleetOffline` kept firing | an isolated controller exports stale counts | Alerts on the mesh ignore a controller without a leader |

The tests are in `system_tun/host_programs.rs`, `system_tun/kernel_faults.rs` and `instance.rs`. The alerts have no test of their results.
