# The optional kernel interface

## Problem

Some servers run programs that cannot use a proxy or a forward. `--tun` gives them ordinary sockets.
It stays off by default, because it needs `CAP_NET_ADMIN`, edits the machine's routes, and offers
every local service to whichever peers the policy allows.

The interface uses the same packet port as the userspace stack, so it needs no filter or translation
of its own. The difficulty is that the kernel, unlike our stack, cares about its addresses.

## What release 0.1.0 got wrong

A flow was its ports alone, and the tunnel moved every flow to the new addresses at the switch. A new
connection that reused a source port reset an old one (17 of 20), and PostgreSQL saw addresses that
nobody had dialed. Retired addresses stayed while `/proc` showed a socket on them, which misses a
service on 0.0.0.0: 57 of 2,400 datagrams arrived. Routes came from an option and died with the agent.

The options below were compared by argument; only the chosen ones were built.

## Translation could not be deleted

The first guess was that flows with addresses would need no translation. Three cases remain.

- When a node moves within its range, an unbound UDP server replies from the new address, and a
  connected client drops that. The sender's filter restores the dialed address.
- A receiver that restarts, or is unreachable for 3 minutes, loses a flow on retired addresses. Dropping
  its packets would silently end a syslog stream, so it shows them with the current addresses. This also
  lets an abort ignore offline nodes that were never switched, although they can dial a new address.
- Peers of 0.1.0. A trailer behind each packet would need no capability, but costs MTU, is ambiguous
  for UDP, and could never be deleted. The capability travels in the endpoints instead.

## Failing closed

| need | rejected | chosen |
|---|---|---|
| the agent's own traffic | a socket mark: the resolver's sockets belong to libc or another process, and strict `rp_filter` drops the replies | `throw` routes, and a rule that skips the WireGuard port |
| nothing enters from the LAN | moving the kernel's rule for the `local` table; running `nft` | an nftables table, written over netlink |
| a LAN inside the range | the mesh wins, which takes a site's printers away; refusing every overlap, which refuses 100.64.0.0/10 on any cellular fleet | the subnet wins, except for peers' addresses, and only that conflict is refused |
| ranges | an operation in a generation, which 0.1.0 cannot decode | a message of its own, ahead of the update |

The node's task edits the kernel itself, so a route exists before the packet, the DNS answer and the
acknowledgement that need it. A failure takes the path of a failed disk write.

Release 0.2.0 freed a retired range at once, so a program that still dialed it reached the default
gateway. `tun-isolation.md` has what replaced that, and the later layers of the firewall.

## Holds

`advance --tag` does not override a listener, because one command for a site would break its database.
`approve-retire` is refused while nodes are not advanced, because nothing can be aborted after it. Only
kernel interfaces block the reuse of an address: userspace stacks can tell two owners apart by flow.

## One port, one user

`--tun` excludes the proxies and forwards. Running both would need the kernel and the userspace
stack to share one space of port numbers, which neither knows about.
