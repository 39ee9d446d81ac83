# A fresh export undid a queued retag

**Found by** model testers, on unreleased code.

**Symptom.** One operator's retag was queued. Another exported the inventory, edited another row and applied it. The node got its
withdrawn tag back, without a refusal.

**Cause.** An export had the tags in force, but `policy get` returns, and counts as read, every queued change.

**Fix.** An export has the tags and users that the queue leaves, which the API gives in a node's field `queued`. From state version 5
an import accepts those for an existing node, so an export still imports.

**Failed attempt.** The first fix refused a row that restores the tags in force against another operator's queued retag. It missed an
operator's own retag, an edited row, `--if-match`, and a retag that started before the apply. The refusal stays, for an export that
is older than the retag.

**Tests.** `export_has_the_queued_retags_so_that_applying_or_importing_it_undoes_none` and
`exported_tags_do_not_undo_the_queued_retag_of_another_operator`.

**Cost.** One API field. Undoing another operator's queued retag with an inventory needs `--force`. A read is recorded by
`policy get` alone, so a CSV from before that read can still undo a retag that has started.

**A bug of the fix.** A model tester exported a queued retag, which was then aborted, and after a `policy get` the CSV applied it. An
inventory that repeats a node's last retag is now refused if another operator aborted that, so repeating it on purpose needs `--force`.
The test is `exported_tags_do_not_revive_the_retag_that_another_operator_aborted`. An operator's own abort is not checked.

## Older exports

An old export still revived a retag that its own operator had aborted, and undid a started retag after a later `policy get`. A CSV had
no version, so each was the same request as a deliberate one.

**Fix.** Each exported row has `export_digest`, a hash of the node's tags and user. A row that would change a node with another hash
needs `--force`. A change ID was rejected: it would depend on the retained history, and on one state for all pages of an export.
The digest also ends three cases in which a model tester revived another operator's aborted retag.

**Failed attempts.** An edited row first passed if only the operator's own inventories had changed the node. A model tester restored
a removed tag that way, with a second file. The digest was also exported in a mixed cluster, whose old controllers refuse it.

**Tests.** `an_old_export_does_not_*`, now on the command line, and `an_export_does_not_undo_what_another_inventory_*`.
`the_previous_release_accepts_an_export_from_an_upgraded_controller` covers the mixed cluster.

**Cost.** One column and two API fields. A second edit of one row needs a new export. A row without a digest, as before state
version 5 or from the command line of 0.3.0, has only the earlier checks.

**Still open.** The command line of 0.3.0 drops the column, so its request for an old export equals a deliberate retag. Refusing rows
without a digest would refuse every retag of that command line, and every inventory that is no export. Making the new export unreadable for 0.3.0 is no fix either: that
command line builds its own export from the node list, with only names, addresses, tags and users. Such a file equals one that an operator typed
to undo the retag, and so does its request. The changelog has an upgrade step.
The expected failure is `an_old_export_without_its_digest_does_not_undo_a_retag`, which removes the column itself.
