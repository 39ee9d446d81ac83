# A fresh export undid a queued retag

**Found by** a model tester, on unreleased code.

**Symptom.** One operator's retag was queued. Another exported the inventory, edited another row and applied it. The node got its
withdrawn tag back, without a refusal.

**Cause.** An export has the tags in force, but `policy get` counts every queued change as read.

**Fix.** A row that restores the tags in force, against another operator's queued retag, counts as overwriting an unseen change.

**Test.** `exported_tags_do_not_undo_the_queued_retag_of_another_operator`.

**Cost.** Undoing such a retag on purpose needs `--force`. An operator's export still undoes that operator's own queued retag.
