# Colliding aliases swapped at a restart

A model tester found it on release 0.5.0. Two addresses with the same first alias got their aliases in the order of use, and the next process assigned them in the order of node IDs.
A client's flow then reached another node.

**Fix.** The gateway stores each client's aliases every second, and mirrors them to the standby. The successor derives only those that the record lacks. If that result depends
on the order, the aliases involved lead to no address.

**What remains.** The loss of the newest aliases was [fixed later](alias-lost-in-a-crash.md). The table starts again at 65,536 aliases.

**Tests.** `a_successor_gives_no_alias_to_another_address_however_old_its_record_is` and `a_restarted_gateway_knows_the_alias_of_an_address_that_no_peer_has_any_more`.
