# A released stage completed a held removal whose flow passed

**Found by** a model tester, on unreleased code.

**Symptom.** Two offline nodes held a removal of `main`. A team staged a rule for that flow and ran `change start`. The removal was `complete`, `explain` said denied, and the flow passed.

**Cause.** The union of all versions allowed the flow again. Only the queue kept such a stage from starting, and `change start` skips the queue.

**Fix.** At its start, a released stage intersects its rules with the flows that are still open, as a removal does with an earlier stage. Each such removal stays open until the destination
acknowledges it or is advanced.

**Cost.** That start finishes the search for open flows in one entry, as a revocation does. The removal no longer holds its queue, because a version in force allows the flow.

**Test.** `a_released_stage_completes_no_held_removal_before_its_destination_denies_or_advances`.
