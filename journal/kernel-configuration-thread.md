# The kernel is configured off the packet path

## Problem

The node's task configured the kernel between two packets, so that a route existed before its first packet and before the
acknowledgement. A netlink request waits for the RTNL lock, and a conntrack dump grows with the host's connections. On a
saturated machine, a retirement paused `--tun` flows for 2 to 3 s, against a promise of 2 s. An earlier fix had moved one dump
to another thread, and left the other requests.

## Decision

The task makes no kernel request. A blocking thread takes a snapshot of the node, applies it and returns what the kernel has.
Four things relied on the old order, and each now has its own gate:

| what must not overtake the kernel | gate |
|---|---|
| an acknowledgement or address report | withheld until the result has the newest sequence number |
| a DNS answer with an address that has no route yet | the name keeps its old address, or the lookup waits |
| an inbound packet for an address that the interface lacks | dropped, because a router would forward it in clear text |
| a packet of a socket whose remote address has a new owner | dropped until the socket is aborted |

Only a change that the kernel has to follow raises the sequence number. If each new peer did, a hub that gains peers faster
than the kernel answers would never acknowledge. Conntrack entries are deleted after the result, since no gate needs that.

## Result

`a_slow_change_of_addresses_delays_the_renumber_but_no_packet` makes adding and deleting an address take 3 s each, and
allows no echo to take 2 s. With the agent of release 0.4.0, one took 3.06 s.
Each update now reads the whole kernel state, which deleted three caches. In return, a slow dump of the
links delays a renumber's acknowledgement.
