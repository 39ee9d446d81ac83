# `events --follow` skipped events after a restore

**Found by** a model tester.

**Symptom.** A follower never printed a revocation that was made after a restore.

**Cause.** The restored cluster continued from the last sequence number of the backup, which the follower had passed.

**Fix.** A restore skips 1,000,000 numbers, and 10 for each millisecond since the newest event, before it logs anything. The
log is searched by number, and the last events are counted instead of computed from the newest number.

**Tests.** `a_position_in_a_lost_history_precedes_every_event_after_the_restore` in `ceview-rollout`.

**Cost.** Sequence numbers have a gap at a restore, of which the follower warns.

## A second restore from a newer source

A model tester restored an older source and then a newer one. The skip grew with the source's age, so the numbers went back, and a
follower printed nothing more. The number after a restore is now 1,000,000 plus 10 for each millisecond of Unix time, whatever the
source is. Numbers then have 14 digits. The test is `event_numbers_increase_when_a_newer_source_is_restored_after_an_older_one`.

**Still open: change IDs.** Their skip also grows with the source's age: in the tester's run, change 200360 was followed by 100374. The
second cluster can later reach the IDs of the first. An ID that an operator still holds then names another change, and counts as
read. The formula for events would give IDs of 11 digits, which operators type. Counting from the mesh's creation gives 9 after a year,
and that time is not stored. Neither was built. The expected failure is
`change_ids_increase_when_a_newer_source_is_restored_after_an_older_one`.
