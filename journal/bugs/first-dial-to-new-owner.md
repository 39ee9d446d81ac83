# The first dial to the new owner of an address was refused

**Found by** a model tester.

**Symptom.** A peer moved within the range, and a node that was no peer got its address. The first `--tun` packet to that address was
refused at once. A dial was refused as `address retired` if no controller answered within 0.5 s, as in an election.

**Cause.** The node treated what it had last seen as current. It gets an update when a retired range returns to use, but none when a
node that is no peer gets an address of the current range.

**Fix.** A node forgets an address that is retired within a current range. Only a controller refuses it, as for any unknown address.

**Failed attempts.** Three [longer waits](slow-and-wrong-refusals.md) each left a case in which the answer came later.

**Tests.** `first_dial_to_the_new_owner_of_an_address_outlasts_a_silent_controller` and
`first_packet_reaches_the_new_owner_of_an_address_in_the_range` (root), which failed without the fix.

**Cost.** Without a controller, a dial to the former address of a moved node times out. With one, its refusal takes a commit.
