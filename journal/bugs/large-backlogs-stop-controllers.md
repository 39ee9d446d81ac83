# Nodes that returned with a large backlog stopped every controller

**Found by** a model tester, on release 0.5.0.

**Symptom.** 300 nodes returned after 250 changes of 2,000 rules each. No change was saved, and the cluster had not recovered after 480 s.

**Cause.** Each admission merged and encoded its whole backlog, in a batch of up to 256 under the state's lock. The nodes timed out and
dialed again, so the work was repeated for ever.

**Fix.** An admission reads at most 16,384 operations and rules of a backlog. A longer one is prepared on a clone of the state, by at most
four threads, and the next admission appends what was committed since. The same threads split it into chunks. A waiting node gets `Queued`,
and holds no turn that another admission needs. Nodes with the same edits share one merge, and a longer run of edits reuses it. A batch of
admissions also lets an entry pass every 10 ms, which covers large snapshots.

That kept the controllers saving, but each node still got 500,000 removals of rules that it never had, and 300 nodes on two threads needed
over 55 s for them. An agent with `RuleReplacements` now gets its resulting rules, if those are under half of the edits.

**Rejected.** Cancelling an addition against its later removal would also help earlier agents. But an edit may add a rule that the node
already has, and that rule would then stay in force.

**Cost.** One more round for a long backlog, and a new operation that only sessions produce. The cache holds up to four merges while a node waits.

**Tests.** `long_backlogs_are_prepared_apart_from_their_admission_and_share_one_merge` and
`a_long_backlog_has_the_resulting_rules_in_place_of_its_edits`.
