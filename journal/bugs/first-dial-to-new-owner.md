# The first dial to the new owner of an address was refused

**Found by** a model tester.

**Symptom.** A peer moved within the range, and a node that was no peer got its address. The first `--tun` packet to that address was
refused at once. A dial was refused as `address retired` if no controller answered within 0.5 s, as in an election.

**Cause.** The node treated what it had last seen as current. It gets an update when a retired range returns to use, but none when a
node that is no peer gets an address of the current range.

**Fix.** An address that is retired within a current range waits for a controller as long as any first contact, 8 s. Only then is it refused.

**Failed attempts.** Three [longer waits](slow-and-wrong-refusals.md) each left a case in which the answer came later. Never refusing
it made a `--tun` connection hang without a controller, as another model tester found
(`a_connection_to_the_former_address_of_a_peer_is_refused_without_a_controller`).

**Tests.** `first_dial_to_the_new_owner_of_an_address_outlasts_a_silent_controller` and
`first_packet_reaches_the_new_owner_of_an_address_in_the_range` (root), which failed without the fix.

**Cost.** Without a controller, a dial to the former address of a moved node is refused after 8 s, also if it has a new owner. With one, its refusal takes a commit.
