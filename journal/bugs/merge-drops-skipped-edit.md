# `--merge` dropped an edit that a rollback had skipped

**Found by** a model tester, who followed the guides.

**Symptom.** A rollback skipped and undid a queued removal. Its author submitted the file again with `--merge`, which printed `unchanged`, and overwrote the file
with the policy that still allowed the flow.

**Cause.** The file's base was the skipped version, so the file had no edit. Only aborted bases were refused.

**Fix.** A merge is also refused if its recorded base has a skipped edit of the same operator that was undone. The refusal names the `--base` that submits it again.
It needs the record of that change, so it ends once the change is no longer retained.

**Test.** `a_merge_drops_no_skipped_edit_that_was_undone`.
