# A backlog of small rule changes stopped traffic

**Found by** a model tester, on release 0.3.0.

**Symptom.** A server with 160,000 rules forwarded nothing for 11 to 22 s while it applied 200 changes.

**Cause.** Each edit of over four rules searched and sorted the whole set, and the packet path waits for an update.

**Fix.** All edits of an update are merged into the set in one pass, which compares only near the edited rules. That also shortens each
step of a released queue.

**Tests.** `long_backlog_of_small_rule_edits_is_applied_within_the_gap_limit`, which took 45 s before, and
`merged_deltas_equal_the_edits_in_order`.

**Cost.** A second copy of the rule list during the pass.
