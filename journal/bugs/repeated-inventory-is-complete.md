# A repeated inventory was complete while its first retag was held

**Found by** a model tester, on unreleased code.

**Symptom.** A part held a quarantine retag. A second `policy apply --inventory` with the same rows said `complete` while the flow passed.

**Cause.** Rows that equal the saved tags were dropped, so the request had no retag. Only a request with a retag inherits the parts and the withdrawn grants of an earlier one.

**Fix.** An unchanged row stays in the request while its node has a retag that is queued, or that another part or a grant holds. It is added after the checks of the rows' age,
and needs no scope `nodes`, because it changes nothing. A staged change cannot have tags, and repeats none.

**Cost.** Such a repetition can save one more change, and queues like a retag.

**Test.** `a_repeated_inventory_is_not_complete_while_a_part_holds_its_first_retag`.
