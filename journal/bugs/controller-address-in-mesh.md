# A controller's address became part of the mesh

**Found by** a model tester, in two finds. Release 0.3.0 has them too.

**Cause.** Only a renumber compared addresses with the controllers', and only with those on which they serve nodes.

| how it showed | fix | test, which failed before |
|---|---|---|
| a new range contained the peer addresses. `--tun` agents on the controllers' machines took Raft into the tunnel, so not even an abort was saved. An API address was lost likewise | the API refuses a range that newly covers a peer or API address, unless nodes are served on that IP address too. No plan assigns one | `a_renumber_covers_no_peer_or_api_address_of_a_controller` |
| an enrollment or import got a controller's address. Its `--tun` peers sent clear text to that controller's machine | under state version 5, a new node gets neither a literal address of a controller, nor one that a `--tun` node has resolved | `new_node_gets_no_address_of_a_controller`, `node_that_enrolls_in_a_renumber_gets_no_old_address_of_a_controller` |
| `controller join` named a node's address, with the same result | the API refuses it, with `--replace` before the removal | `a_controller_does_not_join_with_the_address_of_a_node` |

Announcing peer addresses to the agents lost to the refusal, because agents of 0.3.0 would still partition the controllers. Limiting a
controller's exemption to its port for nodes would do the same.

**Cost.** Such a range or join is refused even in a mesh without `--tun`. A join waits up to 6 s for its lookups. Each entry with
enrollments visits every `--tun` node's report once more.

**Second fix.** The state machine knew no peer address, and no resolved name before a `--tun` node reported it, so a new node could get one. The
leader now resolves the hosts of all node and peer addresses after each change of them and once a minute, and commits a changed result. An import or
a new token waits up to 6 s for that. `an_automatic_address_skips_an_unannounced_controller` failed before. API addresses are omitted,
because operators may reach the API through the mesh.

Another model tester showed that `init` and `join` accept peer addresses in the range, with which `--tun` agents partition the controllers too.
Both now refuse one: `a_controller_does_not_join_with_a_peer_address_in_the_range` and `init_refuses_a_separate_peer_address_in_the_range`. `init` first compared
only IPv4 literals, and a model tester passed it with a host name. A cluster that already has such a member may add more, or one that works on a shared subnet could not replace a controller.

That tester also found that an offline node's report kept an import from using a removed controller's address. Reports now count only while a
controller has a host name (`outdated_report_holds_no_address_of_a_removed_controller`). With one, the entry that drops a host also removes
its addresses from the stored reports (`outdated_report_holds_no_address_of_a_removed_named_controller`).

A model tester found that `restore` had no check of its peer address. It now has that of `init`, unless a member of the source has such an
address: a cluster that works on a shared subnet must remain restorable. `a_restore_refuses_a_peer_address_in_the_range` failed before.

## What remains

A controller sees only its own lookups. Take two clusters whose only controller maps its name to 127.0.1.1, as Debian does, and whose other
machines resolve that name to different addresses. The controller has the same input in both, so each decision is wrong for one:

- A new node can get that address until a `--tun` node reports it (`an_automatic_address_skips_a_controller_that_only_nodes_resolve`).
  After that controller's removal, an offline node's report keeps it from an import.
- `init` and `restore` refuse a peer address in the range although the name may stand for it (`init_accepts_a_host_name_that_resolves_to_loopback_locally`).
  Accepting it would admit the partition again. The refusal changes nothing, and names the lookup and the way forward: that name in `--peer-address`.

Nothing refuses a controller that takes a node's address by a restore, its configuration or DNS. The node's `--tun` peers then report that they are failing.

A model tester showed a worse result for a node that got a separate peer address under 0.3.0. Once it peers with `--tun` nodes on the other controllers'
machines, Raft enters the tunnel and the majority is lost, so the node can no longer be moved. `no_peering_takes_the_peer_address_of_a_controller`
is expected to fail. Refusing that peering, or announcing peer addresses to agents, was not tried, for lack of time.

**Settled** by [exclusions](../address-exclusions.md), which also lists what remains.
