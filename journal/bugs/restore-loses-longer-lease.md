# A removal was `complete` within a lease that a restore had lost

**Found by** a model tester. Release 0.3.0 has it too.

**Symptom.** Two nodes got a tag with a longer `offline_deadline` after the backup. After the restore, a revocation was `complete`
when the shorter lease ended, and the revoked node still connected.

**Cause.** A restore assumed for each member the lease of its tags in the backup.

**Fix.** Until a member has resynced or is confirmed down, it counts as leased for the longest duration of any tag. Its cut-off time
is unchanged.

**Rejected.** Extending the node's own lease: a renewal never shortens that, so every node that failed in the following days
would be cut off late.

**Test.** `removal_after_a_restore_waits_for_the_lease_of_a_lost_tag`, which failed without the fix.

**Cost.** A dead node holds `complete` after a restore for the longest lease instead of its own. `confirm-down` ends that.

## A lost setting

The lost history can also have raised `offline_deadline`. Its backup equals one that lost nothing, and the nodes that hold the longer lease
are the unreachable ones. So no timeout is safe.

**Fix.** After a restore, no rule change or revocation is `complete` until each member has resynced or is confirmed down, and the operator has
confirmed `nodes~lost`. That name covers every machine that the source does not have as a node's current instance. The change names what
it waits for. The queue, rotations and renumbers still wait only for the source's longest lease.

**Rejected.** Learning the lost setting from nodes that resync fails when all of its holders are away. Raising leases gradually would let the
source's age bound them, but a raise from one day to seven would then take six days.

**Tests.** `removal_after_a_restore_waits_for_the_lease_of_a_lost_setting`, which was an expected failure, and
`a_removed_node_that_may_hold_a_lost_lease_is_kept_until_it_is_confirmed_down`. Three tests expected `complete` at the end of the source's
lease. They now require the hold at that time, and `complete` after the confirmation.

**Cost.** Every restore needs `confirm-down nodes~lost`, and a confirmation of each dead node. Changes are `enforced` meanwhile, and stay open.
The upgrade [does the same for a restore by 0.3.0](upgrade-keeps-restore-timeout.md).

## Reports that still used the source's lease

A model tester found these after that fix, which caused the first.

| symptom | fix | test |
|---|---|---|
| `change show` gave an end time for the wait that has none | it says so. The API has a time in the year 9999, because 0.3.0 requires a number | `a_wait_for_a_node_that_has_not_resynced_has_no_end_time` |
| An open removal listed no flow, and a rotation no old key, although both worked | an unconfirmed node counts as suspected, and as a peer that may accept any old key | `flows_and_old_keys_stay_listed_while_a_lease_of_the_lost_history_is_unknown` |
| A rotation listed no old key that a node from after the backup accepted | `nodes~lost` is listed as its peer until it is confirmed down | `an_old_key_stays_listed_until_the_lost_nodes_are_confirmed_down` |

The flows omit the nodes and peerings that the source lacks. The change's hold stands for those.
