# `--merge` dropped an edit that a rollback had skipped

**Found by** a model tester, who followed the guides.

**Symptom.** A rollback skipped and undid a queued removal. Its author submitted the file again with `--merge`, which printed `unchanged`, and overwrote the file
with the policy that still allowed the flow.

**Cause.** The file's base was the skipped version, so the file had no edit. Only aborted bases were refused.

**Fix.** A merge is also refused if its recorded base has a skipped edit of the same operator that was undone. The refusal names the `--base` that submits it again.
It needs the record of that change, so it ends once the change is no longer retained.

A second model tester found that this also refused a file whose author had corrected her own skipped edit, although all of the file was in force. The merge is
now accepted if the version that started has every entry that the skipped versions up to the base added, and none that they removed.

A third model tester found that this compared the base only with the text before the oldest undone edit. If the skipped versions had added an entry and removed it
again, and the version that started had it, the merge dropped the removal. Each undone edit is now compared, and the refusal names the oldest that is not in force.

**Tests.** `a_merge_drops_no_skipped_edit_that_was_undone`, `a_merge_is_refused_only_for_a_skipped_edit_that_its_base_still_has` and
`a_merge_drops_no_undone_removal_of_a_grant_that_a_skipped_edit_added`.
