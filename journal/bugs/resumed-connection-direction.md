# A restarted agent took an accepted connection for one that it had opened

**Found by** a model tester.

**Symptom.** With a rule for each direction, a removed connection went on after `complete`, and an allowed one hung when the
policy was narrowed.

**Cause.** For a segment without a flow, the filter took the first direction that a rule allowed.

**Fix.** The direction no longer depends on the rules. A `--tun` agent reads it from conntrack at its start, where the kernel has
tracked the handshake. Otherwise a connection is inbound if its local port has a listener, or is below 32,768 while the remote one
is not. An entry that the peer's segment creates is corrected by the application's first answer.

Without conntrack, two cases get the wrong direction: a connection on a high port whose listener has closed, and one from a low
port to a high one. They follow the rule for the other direction. Turning conntrack on for every `--tun` machine would fix them,
and was rejected because its table would limit all of that machine's connections.

**Tests.** `resumed_connection_follows_the_rule_for_the_direction_in_which_it_was_opened` and
`an_accepted_connection_keeps_its_direction_after_a_restart`, which failed without the fix.

**Cost.** One dump of the sockets and of the conntrack table at the start.
