# An idle socket from `connect_udp` reached another node, or none

**Found by** a model tester.

**Symptom.** A socket that was connected to a name paused for 200 s after a renumber. Its datagrams then went to the address's next
owner. After a renumber of the range, every send returned `Ok` and nothing arrived.

**Cause.** `connect_udp` resolved the name once. Only the filter's entry ties an address to its former owner, and it expires after 180 s.

**Fix.** `send` follows the rule of `--forward`: it resolves the name whenever it opens a flow, which is at first, after a permanent
refusal, and after 2 min without a datagram in either direction. A socket that was connected to an address keeps that address.

Renewing the entry on a timer was not built. It would miss a socket that has not sent yet, and a process that is paused.

**Test.** `connected_socket_resolves_its_peer_whenever_it_opens_a_flow`.

**Cost.** Such a `send` can wait for a peering, and can return a refusal.

**A socket that was connected to an address** opens a new flow after 3 min of silence, and so reaches that address's current owner. That is what
its caller named, and what a kernel socket does with `--tun`. Only an open flow is promised its peer.
