# A read of the policy history aborted controllers, and a truncation erased the history

**Found by** model testers, on release 0.5.0.

**Symptom.** After a rollback had skipped over 2 MiB of a part's changes, `policy get ID` aborted each controller that it reached.
A truncated file of a part with 3 MB left no version to roll back to.

**Cause.** A start made the last skipped text the current one, and then appended the versions one by one. The first append forgot
texts that the later ones named, and those saw no excess and stayed. `build_text` asserted. The byte limit also had no minimum, so
one patch over 2 MiB evicted everything, itself included.

**Fix.** Readers get versions only from `iter_versions`, which ends at the first one without texts. That also covers stored states.
From state version 7, texts are forgotten only up to the two newest versions that were in force, and the limit is at least three times
the largest version. The limit on tags and address maps leaves two versions.

Texts after the one in force are never forgotten, so queueing or staging a large policy and aborting it grew the state without a bound.
Beyond 64 MiB of those, a change that may wait is now refused (`aborted_texts_count_toward_a_limit_until_a_change_starts`).

**Cost.** A part can keep 24 MiB of differences if it has a version of 8 MiB. Skipped texts stay for two more changes.

**Tests.** `versions_whose_texts_state_version_6_has_forgotten_are_not_readable`,
`skipped_changes_over_the_history_limit_keep_their_texts_and_the_previous_version`,
`truncation_of_a_part_over_the_history_limit_can_be_rolled_back_after_other_edits`.
