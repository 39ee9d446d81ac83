# A token enrolled a row whose retag was queued, and gained the new tags

**Found by** a model tester, on real processes. Release 0.3.0 has it with `overlap=false`.

**Symptom.** `node tag r admin` was queued for a reserved row. A token for its old tag enrolled it, and that machine became an admin.

**Cause.** An enrollment was compared only with the row's current tags.

**Fix.** From state version 5 it must also match each queued retag. A token for the new tags is refused until the retag starts, as before:
its machine would have the old tags meanwhile, and keep them after an abort.

**Test.** `a_token_does_not_enroll_a_row_whose_retag_is_queued`.

**Cost.** Such a row cannot enroll until the retag has started or is aborted.
