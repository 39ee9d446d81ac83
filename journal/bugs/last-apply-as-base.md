# A merge counted as a base, and an unchanged apply did not

**Found by** model testers, on the release binary.

**Symptom.** After `policy apply - --merge`, the next apply from standard input removed another operator's grant. A pipeline that had committed
an admin's edit got `unchanged`, and could never alter those lines. Neither could it alter a line whose edit an admin had staged and aborted.

**Cause.** The base of a text without a record was the caller's last saved version with rules. A merge saves one that the caller never had,
and a repeated text saves none.

**Fix.** The base is the last whole text that the caller sent. A merge is marked in its request, and a repetition is recorded in its version.
Both need state version 7. An aborted change that the base was not built on only conflicts with a text that revives it.

A model reviewer found that an old job could then reopen what an admin had narrowed, because only whole entries were compared before the base.
Flows are now compared there too (`old_job_reopens_no_flow_after_an_unchanged_apply`).

**Cost.** One name in a version for each operator that repeats it.

**Tests.** `only_a_whole_text_is_the_base_of_the_next_new_file` and `abort_by_another_operator_blocks_no_later_edit_of_the_same_grant`.
