# Reloading an agent

## Problem

An upgrade was a restart. With `--tun` it stopped traffic for 0.3 to 3.4 s, and until a controller answered (R19). In userspace mode it reset every
connection. A new program that did not start left the node down. [The guide](../docs/reload.md) describes what replaced that.

## Options

Only the chosen design was built. The others were rejected on paper.

| option | result |
|---|---|
| `exec` in place, with the state in a memory file | It keeps the process ID. But nothing is left to resume if the new program fails |
| Hand over only the sockets and the lease, and make new sessions | No session key crosses, and nonces are trivially safe. But a hub would need thousands of handshakes at once, and each tunnel would pause for a round trip |
| Let both processes run, with separate ranges of nonces | No pause. But two replay windows would each accept a packet, and two processes would acknowledge as one node |
| A commit in two steps, in which the old process answers | The answer can be lost as well, so one side still has to decide alone. `shutdown(SHUT_RD)` lets the kernel order one write against the cancellation |
| Serialize the userspace TCP sockets | Old code would end at once. But smoltcp's state is private, and would become a format between releases, together with every copy loop and SOCKS negotiation |
| Let a draining process keep its own sessions and filter | It would need a control connection and a lease, and would be a second process of the node (R28, R34). With its packets in the new process's filter, P2 and P5 need no new argument |
| Send `MAINPID` to systemd | It helps only under systemd: a container ends with its first process, and other supervisors would restart the agent. The waiter costs one idle process |
| `ceview reload --binary PATH` | Anyone who can reach the socket could run a program with the agent's capabilities |
| Hand over the control connection | rustls has no state that can be exported and continued. A new dial with the same lease is a case that the controllers already have |

The snapshots are in the pure crates, so the model check has a reload as a step: `rules-reload`, `rules-offline-start-reload` and `keys-reload`. No wire format and no
state of the controllers changed.

The snapshot carries the client's memory, not its disk, because an acknowledged generation need not be stored yet. It also says what the disk has
for certain, so the new process offers no key before it has stored it.

## What went wrong

- `tun-rs` cannot adopt a descriptor that has virtio headers enabled. The agent has its own small device type for reads and writes. Its first version did not wait for
  errors, and so missed the deletion of the interface.
- A SIGTERM between the `exec` of the waiter and its handler killed it with the wrong status. The signals are now blocked across the `exec`.
- A gateway paused for 230 ms. The new process asked for each device's MAC address, and the old one still read the shared packet socket and took the reply. The table is now handed over.
- A node on an old mesh lost packets for up to 0.7 s. The new process said that it forwards before it had read the kernel, so the controllers discarded its
  address report as that of a restart without `--tun`. That would also have released its holds on a renumber. The last report is now handed over and repeated.

## Limits

- A hub with 100,000 flows and a gateway with 1,000 devices pause for over 200 ms in the test build. A release build has not been measured.
- After the commit, the old process cannot resume. A failure in the first second therefore restarts the old program, and a later one is an ordinary crash.
- A gateway that is in a failover without a controller refuses a reload. Its copies of another gateway's devices are not in the format.
- Queued packets, unfinished handshakes, counters and idle timers are not handed over. Flows that wait for their peering become untracked connections, as after a restart.
- The simulation has no reload fault.

Whoever adds state to a node that must outlive a reload adds it to `ClientSnapshot`, `NodeSnapshot` or `DataPlaneSnapshot`. Without that, it is rebuilt
as after a restart.
