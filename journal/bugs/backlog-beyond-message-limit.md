# A node never caught up with a backlog over 256 MiB

**Found by** a model tester, on release 0.3.0.

**Symptom.** After ten large policies that were each accepted, a returning node kept its old rules and reconnected for ever.

**Cause.** A backlog is one message, which the node refuses above that size.

**Fix.** Above 32 MiB, the controller sends the result of the rule edits instead of each. The node applies an update whole, so earlier
agents need no change. A backlog that still does not fit leads to a resync. That is only the fallback, because a node stops forwarding
until it has its snapshot.

**Tests.** `a_backlog_of_rule_edits_beyond_the_message_limit_is_replayed` and `a_backlog_that_fits_no_message_leads_to_a_resync`.

**Cost.** The merge runs at each admission of such a node.
