# A restarted agent took an accepted connection for one that it had opened

**Found by** a model tester.

**Symptom.** With a rule for each direction, a removed connection went on after `complete`, and an allowed one hung when the
policy was narrowed.

**Cause.** For a segment without a flow, the filter took the first direction that a rule allowed.

**Fix.** A `--tun` agent reads the direction from conntrack at its start, where the kernel has tracked the handshake. Otherwise a
connection is inbound if its local port has a listener, and outbound if only its remote port is below 32,768. An entry that the
peer's segment creates is corrected by the application's first answer.

Any other connection counts as outbound if a rule allows that, and else as inbound. A first version decided those by their ports
alone, and a model tester showed that it ended allowed FTP connections.

Without conntrack, a connection whose listener has closed can thus still get the wrong direction. Turning conntrack on for every
`--tun` machine would fix that, and was rejected because its table would limit all of that machine's connections.

**Tests.** `resumed_connection_follows_the_rule_for_the_direction_in_which_it_was_opened` and
`an_accepted_connection_keeps_its_direction_after_a_restart`, which failed without the fix, and
`connection_without_a_listener_resumes_in_the_direction_that_is_allowed`.
`untracked_connection_without_a_listener_ends_with_its_rule_after_a_restart` showed what remained, until the agent
[stored each flow's direction](flow-direction-is-guessed.md).

**Cost.** One dump of the sockets and of the conntrack table at the start.
