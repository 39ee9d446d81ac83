# A merge after an abort dropped the edit, and overwrote the file

**Found by** a model tester, on unreleased code.

**Symptom.** After `--merge --revert-after` had timed out, the same command said `unchanged`, left the removed port open, and wrote the old policy into the file.

**Cause.** The file's recorded base was the aborted version, so its edit was empty.

**Fix.** A merge is refused if its recorded base has an aborted edit of the same operator. The refusal names the `--base` that submits the edit again. Moving the base silently was
rejected: nothing shows whether the operator still wants an edit that was aborted. Another operator's merge still carries only its own edit.

A model tester broke the first version, which always named the last version that was not aborted. That also restored an earlier aborted edit of another operator. It now names the version on which
the own edit was built, and none if another operator's aborted edit follows it.

**Tests.** `merge_drops_no_edit_of_its_own_aborted_base`, `the_advised_base_of_a_merge_restores_no_aborted_edit_of_another_operator`.
