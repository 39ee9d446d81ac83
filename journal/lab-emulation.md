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

- **A partitioned dial waits in name resolution.** The agent takes one of its host's 96 handshake slots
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

## Known limits

- A rate limit is for one node, not for a site's shared uplink.
- Emulated TCP has no congestion window. A lost segment always costs a retransmission timeout, and the
  controller's kernel sees a loopback peer that acknowledges at once.
- Every TCP connection counts as control traffic, so a control partition also stops a relay over TLS.
