# An import into quarantined addresses stalled every controller

**Found by** a model tester.

**Symptom.** An import of 10,000 rows stopped the controllers for 59 s, and again at each restart.

**Cause.** Once the range had no unused address, each row scanned the range and then the quarantine.

**Fix.** One allocator serves the whole entry. It scans the range once, sorts the quarantine once, and returns the same
addresses as before.

**Tests.** `an_import_reuses_quarantined_addresses_oldest_first_without_a_scan_for_each_row` in `ceview-rollout`.

**Cost.** None.
