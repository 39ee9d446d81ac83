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
follower printed nothing more. The number then became 10 for each millisecond of the restore's time. Two bugs remained, both from model testers:

| bug | cause |
|---|---|
| Change 200360 was followed by 100374, so an ID that an operator held could later name another change | the skip of IDs still grew with the source's age |
| A restore after a future epoch reused event numbers beyond that cluster's first 10,000, which one resync of the fleet exceeds | its epoch is only 1 s later |

**Fix.** Both counters derive from the epoch alone, so they are ordered whenever the restores are. Epoch `E` starts its events at
`E` × 1,000,000, and its change IDs at `E` × 100,000. A cluster can use that many for each second until the next restore's epoch.

**Rejected.** Adding the source's age breaks the order of two sources. Adding the wall clock breaks it when the first restore's clock was ahead.
Counting from the mesh's creation would give shorter IDs, but no backup of 0.3.0 is sure to have that time.

**Tests.** `event_numbers_increase_when_a_newer_source_is_restored_after_an_older_one`, and two that were expected failures:
`change_ids_increase_when_a_newer_source_is_restored_after_an_older_one` and `a_restore_skips_the_events_of_a_replaced_future_epoch`.

**Cost.** After a restore, change IDs have 15 digits and event numbers 16. A restore cannot know how many numbers the lost cluster used, so
some limit must remain. This one is the largest power of ten that keeps event numbers within JavaScript's 53 bits.
