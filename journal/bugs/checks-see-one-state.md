# Tests, limits and dry runs saw one state of the queues

**Found by** model testers, on release 0.5.0 (bugs 1, 2, 3, 6, 7 and 14).

**Symptom.** A part's change opened a flow past `--max-opened 0` or its own `deny` test while a retag was queued. `--max-ended 0` ended a
connection whose other rule had a queued removal, or that two concurrent merges each took one rule from. Once an `accept` test of `main`
failed for one pair, a team could close it for all others. A queued edit that only widened a port range got edits of `main` refused.

**Cause.** Each check built its own mix of "the other parts in force" and "the tags after the whole queue". The queues start independently, so
that mix is only one of the states that a change can meet, and sometimes none. `--max-ended` was measured once, before the merge that was saved.
Failures of tests were compared by their line.

**Fix.**
- `Mesh::list_queue_states` lists the combinations of the other parts' saved versions with each prefix of the retags, reduced to the rules and
  nodes that the check reads. `RuleTransition` evaluates a rule change, a step of a stage or an access grant in each of them.
- `--max-ended` is evaluated in each preparation, on a survey that is repeated only if the request removes more than it asked for. The request
  then carries a `RuleBasis`, and the state machine refuses it on any other. Below state version 7 it carries the event sequence instead.
- The test runner compares `accept` failures pair by pair (`previous_rules`), and can restrict a run to many retagged nodes (`required_ends`).

**Rejected.** One state for each queued change, with the other parts in force, misses a flow that two parts each remove and restore. Intersecting
the versions rule by rule, as before, refuses any queued edit that replaces a rule by a wider one. It remains as the bound beyond 64 combinations.

**Cost.** One comparison for each state, and none more while no related change is queued. A guarded request is prepared again whenever any
part saves a change first. A staged rule of another part no longer covers a removal. One new field in a request.

**Tests.** `tests/it/parts/queue_states.rs`, `limit_holds_for_the_state_on_which_a_concurrent_merge_commits` and `the_limit_of_opened_pairs_counts_the_tags_in_force_and_the_queued_ones`.
