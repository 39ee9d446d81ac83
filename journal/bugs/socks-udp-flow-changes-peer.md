# A SOCKS5 UDP flow changed its peer or its source

**Found by** a model tester.

**Symptom.** A flow that was idle while its address was retired reached the next owner. Every flow changed its source in a
renumber, which a service with a connected socket does not accept.

**Cause.** The proxy chose both addresses for each datagram. It took a pause as a sign that the client had looked up the next
owner.

**Fix.** Each target is one flow with fixed addresses. A name is resolved again only when its flow has ended.

**Tests.** `socks_flow_keeps_its_peer_and_a_new_one_reaches_the_next_owner` and
`flows_keep_their_source_and_their_replies_when_the_server_takes_the_clients_address`, which failed without the fix. The first
replaces a test that expected the paused flow to change its peer.

**Cost.** A client that means the next owner needs a name, a new association, or a pause of 3 minutes. Replies to a name keep its
old address in their header.

**A regression.** The promise check then failed: a server of the previous release loses its replies to an address with another
owner, and flows to names had avoided that by following every renumber. Such a flow now starts again if its replies stop for 1 s while
a peer has its source address. An outage in that state therefore changes its source too.

A model tester found a second one: a flow stayed with its node after two renames gave its name to another. Each datagram to a name
checks the name's node again (`socks_flow_follows_its_name_to_another_node`).

That check caused a third, which a model tester found: `node rename` ended an open flow, because its old name no longer resolved.
Only another owner of the name ends the flow now. While its peer lacks the name, the flow looks it up once a second and waits at
most 0.1 s, so it can reach its old peer for about 1 s after another node has taken the name.
`socks_flow_outlasts_the_rename_of_its_peer_and_needs_no_controller` failed without the fix.

A model tester showed that the flow also stays if no rule relates the client to the name's new owner. That is intended: such a node
appears not to exist, so the client sees only the rename.
