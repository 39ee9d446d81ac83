# A third rule set was in force by default

**Found by** a model tester, on release 0.3.0.

**Symptom.** Two isolated peers kept a UDP flow after two policies that both denied it were `enforced`. P2 allows only the old and
the new rules.

**Cause.** `overlap` defaulted to true, so a change started while an earlier removal was open.

**Fix.** It defaults to false, and the upgrade to state version 5 sets it to false, because a stored default cannot be told from a
choice. A command whose change is queued prints the pairs that hold it and the commands that release it.

With `overlap=false`, a restore made the second rule change wait for every node of the backup, a revoked one included: the queue
required the recovery to be finished. From version 5 it waits only for known pairs that lack a removal. `complete` still waits for
the recovery. Two nodes that peered only in the lost history, and that both stay away, therefore do not hold the queue. Nor does a
grant that only the lost history has, because the cluster cannot know it. `restore.toml` has such a grant. It failed with the new
default, for which the checker expects the first change to wait, and now sets `overlap`, as it had before. A
[later fix](third-rule-set-after-restore.md) holds the queue for such a grant between known peers.

A rename still starts at once. It changes no verdict, so it adds no rule set.

**Tests.** `by_default_and_after_an_upgrade_no_third_rule_set_starts`,
`after_a_restore_only_a_pair_with_a_removed_flow_holds_the_queue` and
`a_queued_change_names_the_pairs_that_hold_it_and_the_commands_that_release_it`. The black-box check now holds every change without
`--overlap` to two rule sets.

**Cost.** A removal between two silent nodes delays every later rule change and retag, for up to a lease. In the
[unattended day](../wait-or-overlap.md), measured earlier, 132 of 200 changes waited.
