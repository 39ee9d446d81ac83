# A trace calls a passing flow blocked

A model tester found three cases in which `ceview trace` said `blocked` for a flow that passed: a staged removal that an offline destination lacked, two offline
nodes after a revoked grant or a restore, and observing or unenrolled machines of an old mesh.

The verdict assumed that an end which answers enforces the saved policy, and knew only of removed rules otherwise. Now each end is judged by itself. One that
answers counts by its own verdict. One that does not counts by `Mesh::list_unenforcing_ends`. The flow is `blocked` only if one of them cannot pass it.

The tests are `a_revoked_grant_blocks_a_trace_only_once_one_end_has_it` and `a_staged_removal_blocks_a_trace_only_once_the_destination_has_it`. The restore and the
adoption were checked only with the tester's scripts.

A model reviewer then found the same for a machine whose agent was stopped or revoked. Any end on the old mesh without a running agent now makes the verdict `unknown`.
