# A cut-off node was not told on the old mesh

**Found by** a model tester.

**Symptom.** During an adoption, a node that a deadline had cut off kept its connections and reported no `stop_reason`, while the controllers listed it as `cut_off`.

**Cause.** The notice was a message of the tunnel, and a pair on the old mesh has none. The peer cannot refuse the node there, because
[that strands a machine that was taken back](machines-without-a-lease-on-the-old-mesh.md).

**Fix.** The peer sends the notice on the old mesh, as an ICMP message of an experimental type, and the cut-off node's agent refuses its own packets. A machine without an agent ignores it.
An echo reply would pass more firewalls, but any program can choose the payload of one with a ping.

Only the old mesh authenticates the notice, so a hub can forge it, as it can drop the pair's packets. It therefore counts only while the pair accepts that mesh, and is not stored.

**Tests.** `cut_off_node_is_told_by_a_peer_on_the_old_mesh` was an expected failure, and now also checks a lost notice, the rate and the resync.
`notice_from_the_old_mesh_ends_with_its_retirement` covers the forgery.

**Cost.** A cut-off node loses its traffic on the old mesh, as it does in a tunnel. A cut-off machine that was taken back gets up to one message a second from each peer to which it sends.
A hub whose firewall drops that ICMP type leaves the node uninformed.
