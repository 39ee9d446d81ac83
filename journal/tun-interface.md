# The optional kernel interface

## Problem

Some servers run programs that cannot use a proxy or a forward. `--tun` gives them ordinary sockets.
It stays off by default, because it needs `CAP_NET_ADMIN`, edits the machine's routes, and offers
every local service to whichever peers the policy allows.

The interface uses the same packet port as the userspace stack, so it needs no filter or translation
of its own. The difficulty is that the kernel, unlike our stack, cares about its addresses.

## Surviving a renumber

The data plane keeps showing an old connection its old addresses (R16). The kernel accepts those
packets only while the old address is local, and can answer only while the old peer address has a
route. So both stay after retirement.

- Keeping them for ever would shadow the range that the operator wanted to free.
- A timeout would break an idle connection.
- The agent reads the socket tables in `/proc` every 10 s while a retired address is left, and
  removes the address once no socket has it at either end. This is what it does.

New connections must use the new address while the old one is still there, so each route names its
preferred source. The route library cannot replace a route. The switch therefore adds each route
with another metric before it deletes the old one, and no moment is without a route.

## Which routes

A node does not learn the mesh's range (R2), so it cannot route the range by itself. It adds host
routes: for each peer, for the source of an inbound packet before delivering it, and for a DNS
answer before sending it. Only first contact by address remains, which `--tun-route` covers. Sending
the ranges to nodes would remove that option, at the cost of a new field in every node's state.

## One port, one user

`--tun` excludes the proxies and forwards. Running both would need the kernel and the userspace
stack to share one space of port numbers, which neither knows about.
