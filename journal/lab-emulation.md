# Emulating networks and disks outside the agent

## Problem

Delay, loss, partitions and full disks were branches in the agent: every datagram asked a shaper, every
queued packet carried a flag for skipping the egress check, and the control connection delayed whole
messages. NAT, rate limits and an MTU would have added more. A delay on messages also cannot show a
transfer that makes slow progress, so the lab could not reproduce the slow link that never caught up.

## Options

Only the last was built, so the others have no numbers.

| option | why not |
|---|---|
| Namespaces, netem and nftables | Needs root and a kernel with netem, and a namespace for each of 40,000 nodes. The system tests and the black-box check use namespaces for a few nodes |
| A proxy for each node | Doubles descriptors and system calls, and the relay would see the proxy's address |
| A cargo feature around the hooks | The tested binary would differ from the shipped one |
| The node opens sockets and starts writes through a trait, which the lab wraps | chosen: one indirect call for each batch of datagrams |

## Details that mattered

- **A partitioned dial waits before it connects.** The agent takes one of its host's 96 handshake slots
  before it connects. Offline gateways that waited in `connect` would hold the slots of healthy nodes.
- **A FIN no longer crosses a partition.** The old shaper held messages, but a node that gave up closed its
  real socket, and the controller learned of it at once. Delayed bytes now belong to a task that outlives
  the stream, as they belong to a kernel.
- **A cone NAT needs no second socket.** The real socket is the public address, and the node is told an address
  in 198.18.0.0/16, which the sender's emulation translates inside a site and drops elsewhere. Only a
  symmetric NAT binds a port for each destination.
- **A pause is a real SIGSTOP.** The nodes of a pause fault get their own process.
- **A sender that ignores its rules still needs the data plane,** because only that has the session keys. A
  second WireGuard endpoint with the node's key would displace the node's own sessions. It is now a separate
  entry point, which calls the normal one and encrypts what that denied.

## Proxies

Controllers match nodes with proxies by address, and every lab node has a loopback or a machine's address. So
each node reports a virtual one, and the dialer's emulation translates it only where a route would exist.

| choice | why |
|---|---|
| A site is a unique local IPv6 /48 | 10.0.0.0/8 has 256 prefixes of /16, and the largest scenario has 2,000 sites. The cost: a site is never offered a public IPv4 proxy |
| A dialer sends its index first | Nodes share source addresses, and an isolated proxy has to know whether a dialer is inside |
| A fault selects its proxies when it starts | The nodes of a site use its two lowest IDs, and IDs follow the order of enrollment |
| `applied_within` reads the history | `enforced` leaves out offline nodes, so a proxy that took its nodes offline would pass an expectation of it |
| The lab counts metered bytes itself | The agent's counters include a session on the LAN, and omit a proxy's uplinks |

The first hostile fault took only the proxies that had sessions. With `close` and `corrupt` the nodes moved to their
site's third server, and the metered ones sent no byte over an uplink. It now takes every selected node.

## Known limits

- The kernel accepts a connection to a partitioned proxy, so the dialer's handshake times out instead of its SYN.
- A rate limit is for one node, not for a site's shared uplink.
- Emulated TCP has no congestion window. A lost segment always costs a retransmission timeout, and the
  controller's kernel sees a loopback peer that acknowledges at once.
- Every TCP connection counts as control traffic, so a control partition also stops a relay over TLS.
