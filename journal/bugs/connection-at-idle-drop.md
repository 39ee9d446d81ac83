# A connection that opened as its idle peering was dropped needed a controller

**Found by** a model tester.

**Symptom.** With no controller reachable after the drop, the connection stalled, and was reset after 30 s.

**Cause.** A node could not tell that drop from a revocation, so it suspended the flows and asked for the peering again.

**Fix.** State version 5 marks an idle drop. A node that uses the peering again does not apply that update. It requests the peering, and
applies the drop and the grant as one update. To the controllers that is a delayed message, for which every gate already waits. A connection
that is established has a flow at both ends, so both defer. A first packet that arrives after the drop is a first contact.

| option that lost | why |
|---|---|
| keep suspended flows until a controller answers (the first fix) | the connection was no longer reset, but passed nothing |
| defer any drop of a peer that the node has reported idle | it delays some revocations, and a restart forgets the report |
| refuse new flows after an idle report | peerings made ahead of use are reported but never dropped |
| a second phase of the drop in the replicated state | the deferral needs no such state |

**Tests.** `connection_on_a_peering_that_was_dropped_as_idle_needs_no_controller` failed without the fix. It moved from the data plane to the
simulation, because the data plane no longer sees that drop. `changes_behind_a_deferred_idle_drop_take_effect` and
`revocation_of_a_peer_that_was_reported_idle_is_not_deferred` guard the other side.

**Cost.** A new operation, which a session replaces for an agent of 0.3.0; that end still waits. Changes behind a deferred drop reach that node one
commit later. If the node loses its controllers meanwhile, they wait for its return.

A model tester broke the first version in four ways:

| how it showed | fix | test |
|---|---|---|
| another peer was renamed to the requested name, so no answer came, and the node withheld a revocation | that rename ends the deferral, and the flows are suspended as before | `deferral_ends_if_another_peer_takes_the_requested_name` |
| 0.3.0 could not open the stored update | it is stored without the mark | `stored_idle_drop_stays_readable_for_an_earlier_release` |
| a generation after 2 s ended the deferral, although the request had not arrived | that timeout is gone, and the request is repeated | the first test above has a rule change |
| a relayed flow still stopped | relays serve a dropped peering of two related members until it is acknowledged | `relays_serve_an_idle_drop_until_it_is_acked_or_an_end_is_revoked` |

That tester also showed that a node withheld another peer's revocation if the majority was lost before the answer. Any plain removal of a peer
now ends the deferral (`revocation_of_another_peer_ends_a_deferral`), so the new connection then needs a controller. A rule change behind the drop
still waits for the answer. It stays open, as for a node that had received neither.

The deferral also hid the revocation of the dropped peer itself, because a dropped peering got no second removal. From state version 5, a
revocation removes its node again from each peer that has not acknowledged the drop. Every release ignores the removal of a node that is
no peer. `revocation_of_the_dropped_peer_ends_a_deferral` failed without that.
