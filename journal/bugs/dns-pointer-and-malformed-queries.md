# DNS refused PTR queries after a renumber, and ignored malformed queries

**Found by** a model tester.

**Symptom.** A PTR query for the new address of a node that was no peer yet was `REFUSED`. A truncated query got no answer.

**Cause.** Only nodes with a kernel interface were told of a new range. A query that did not parse was dropped.

**Fix.** Every node gets the ranges. A malformed query with a complete header gets `FORMERR`.

**Tests.** `dns_names_the_new_address_of_a_node_that_is_no_peer_yet` and `dns_answers_a_malformed_query_with_a_format_error`,
which failed without the fix.

**Cost.** One short message to each node when a renumber starts, when it retires a range, and when that is released. A node stores
the ranges if they changed.
