# The fix for old disks let a fork displace current controllers

**Found by.** A model tester, on real processes.

**Symptom.** An isolated old disk changed its node port. When the partition ended, the two current voters exited, or replaced
their state with the fork's and lost 30 changes. An ordinary join or removal also stopped a current second voter.

**Cause.** The stamp ranked memberships by log index, which a fork advances by itself, and a voter of a cluster of any size
acted on it. The fix also assumed that both of two voters hold every commit. openraft adds or removes one voter in a single
step, so one of them is enough.

**Fix.** The stamp counts issued and promoted IDs. Only a controller whose membership has one or two voters discards its
state, and never for a peer that is itself behind. It first asks those voters: one that has reached the membership with its
own log rules out a fork. It exits only if all of them lack it. This also covers every non-voting controller that followed a
fork.

**Test.** `a_fork_with_a_later_membership_entry_displaces_no_current_controller` and
`the_second_voter_keeps_its_state_although_it_hears_of_the_growth_before_it_has_the_entry`.

**Cost.** A controller that is only behind, and cannot reach those voters, restarted with a peer's state. That could
end the majority: see `lagging-voter-discards-state.md`.
