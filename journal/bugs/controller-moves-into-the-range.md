# A controller that moved into the range never rejoined

**Found by** a model tester, on release 0.5.0.

**Symptom.** The moved controller ran, and was unreachable for good. The next failure ended the majority.

**Cause.** The leader excludes a controller's address once the move is saved. The move has to be announced from that address, and machines with `--tun`
drop each connection from the range that is not excluded.

**Fix.** A controller exits with the command that it needs if its peer address has changed to one in a range, its state has no exclusion for it, some node has
`--tun`, and no other controller has answered for 10 s. It rejoins at its next start after `range exclude`.

**Rejected.** A mark on the controllers' sockets needs `CAP_NET_ADMIN`, and does not help: the others do not know the new address, and their firewall drops
the mover's SYN. An exclusion at the word of an unauthenticated packet would let any host take an address out of the tunnel. A refusal before any
attempt would lock out a controller whose state lacks a later exclusion.

**Test.** `a_controller_that_moves_into_the_range_exits_until_its_address_is_excluded`.
