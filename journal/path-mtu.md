# Paths with a small MTU

## Problem

A full overlay packet of 1,280 bytes takes 1,340 on IPv4, and 1,392 through a relay over IPv6. The socket
forbids IP fragmentation, so on a smaller path a ping worked and a 2 KB transfer hung. The control
connection had the same fault wherever ICMP was filtered: its first full segment never arrived.

## Options

| option | objection |
|---|---|
| let the kernel fragment | NATs and firewalls drop IP fragments; IPv6 needs the ICMP error that is filtered; segmentation offload refuses such sends |
| lower the overlay's MTU to 1,168 | QUIC needs 1,228 and does not fragment; 10% more packets on every good path; nothing under 1,280 works |
| probe, and tell applications with an ICMP error | the first large datagram of each tunnel is lost, and a gateway that reports every five minutes always has a new tunnel |
| fragments inside the session | while it is unknown whether the peer runs 0.1.0, both forms have to be sent, and the application gets the packet twice |
| fragments of the encrypted message, and probes | built: the replay window discards the second form, and the header has 12 bytes, not 48 |

Only the last was built; the others were rejected by argument.

## Why sizes are confirmed, and never detected

The first plan started at full size and looked for a black hole. But a TCP sender in a black hole sends
almost nothing, its peer still answers pings, and detection had to finish within P3's 2 s. Starting small
needs no detection: 512 bytes always pass, and a larger size is used only while the acknowledgement of a
probe is fresh. For whole datagrams that is 750 ms, so a path that shrinks costs under a second.

A probe costs as much as 20 fragment headers, so a slow flow never tries whole datagrams. From
`tests/data_plane/underlays.rs`, for 3,000 full-size echoes with a 40 ms round trip, start-up included:

| path MTU | packets a second | datagrams a packet | bytes a packet (1,340 if whole) |
|---|---|---|---|
| 1,500 | 1,000 | 1.09 | 1,366 |
| 1,500 | 50 | 1.11 | 1,412 |
| 1,500 | 10 | 2.02 | 1,400 |
| 1,280 | 1,000 | 2.05 | 1,413 |
| 576 | 1,000 | 3.02 | 1,452 |

The cost: under 27 large packets a second, a good path pays 4.5% more bytes, and by arithmetic twice the
loss. Fragments have equal sizes, so halves also pass any path of 752 bytes, and no size near 1,280 has to
be searched for.

## TCP to the controllers

Both ends set `TCP_MAXSEG` to 1,220, which also repairs agents of 0.1.0. A size of 536 would cover every
IPv4 path, but it halves the first window of each large generation. A smaller path that no interface shows
and no ICMP reports is therefore left to `ceview doctor`, which names it.
