# The addresses of a flow

## Problem

In release 0.2.0 a receiver replaced any address that was not valid for its end with the one in use. That had three costs.

- A SYN between two addresses that neither end ever had was delivered, and no counter rose. The spoofing test had been
  changed to expect that.
- A late connection to a retired address and one to the new address looked the same to the application. The second timed
  out for as long as the first was open. The black-box check met this with seed 9009.
- A clause for release 0.1.0 matched any TCP segment by its ports alone, also between two current nodes.

The goal was one pair of addresses for each flow, and no translation except for unbound UDP sockets.

## What the replacement had been hiding

The options were compared by argument. Only the chosen ones were built.

| case | rejected | chosen |
|---|---|---|
| A node moves within its range, and a peer that stays has not heard of it | Holding the switch for every peer: one offline gateway would block it | The sender uses its old source while that peer's step is `Accepting` |
| A one-way UDP stream is on retired addresses, and the receiver restarts or is unreachable for 3 minutes | Remembering each peer's former addresses: a restart loses them, and a peer could use one after it went to a third node. Keeping idle entries for a day: a restart loses them too, and the kernel no longer has the address | The receiver refuses one datagram. The sender then moves the flow to the addresses in use |
| A TCP connection in the same situation | A silent drop, which hangs the other end | A reset through the tunnel |
| A peer that never switched saw a server switch, and missed the abort | Making the abort wait for it. The controllers cannot tell whether a silent node has applied a wave, so every offline gateway would hold every abort until the deadline | The receiver still replaces its *own* address, which lets no peer pass for another |

So the first guess, that only unbound UDP needs translation, was wrong: `filter/translation.rs` has four cases. In none does a
receiver change its peer's address.

The last case can still make two connections look the same. The later one then gets another source port.

An agent of 0.2.0 does not use its old source in the first case. Its new flows to such a peer are refused until that peer
reaches a controller.

## The property test

`tests/data_plane/translation.rs` runs three renumbers with reverts and aborts, on two nodes that are up to one generation apart.
It found that the table kept only 8 flows on one pair of ports, and evicted an open connection for the ninth. The bound is now 16.

## SOCKS5 UDP to a literal address

Each datagram names its target, so the proxy cannot know whether a client means the former owner of an address or the next one.

| option | wrong for |
|---|---|
| Always the open flow's peer (0.2.0) | A client that looked up the next owner |
| Always the next owner | A stream that never looks its peer up again (P3) |
| The flow's peer only if the client sent while the address was retired | A stream that was silent for all of that time |

Release 0.3.0 had the third, which delivered a paused stream to another node. The first is in use again, because R16 promises it.
