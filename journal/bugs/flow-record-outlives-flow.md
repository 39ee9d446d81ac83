# The record of a UDP flow's direction was trusted too far

**Found by** a model tester, in five finds. Four are regressions of [that record](flow-direction-is-guessed.md) against 0.3.0.

In each, a flow got the wrong direction. It then outlived its rule, or lost its replies with the other direction's rule.

| how it showed | cause | fix |
|---|---|---|
| a new flow on the ports of one that had expired long ago | a record had no end | the log records the end of a flow. The next one follows its first sender |
| after a restart, no replies although only one direction was allowed | the same: the old flow counted as revoked and alive | only a flow that was open at the stop is inherited, for 3 min of forwarding |
| a second start after the upgrade from 0.3.0 | an empty log counted as complete, which turned off the guess by ports | a log is complete only once the flows from before it have expired |
| the flows of the last 10 ms before a crash | the same | only a clean shutdown marks the log as complete |
| a new flow from a low port, on a node that had opened 50,000 flows | an evicted record was replaced by a guess from the service's history | that guess is gone |

| option that lost | why |
|---|---|
| a time of last use in each record | every active flow would write to the disk each minute, and a long stop would reopen a revoked flow |
| write the record before the packet passes | each new flow would wait for the disk |

**Tests.** These failed without the fix: `datagram_flow_follows_its_first_sender_after_a_reverse_flow_on_its_ports_has_expired`,
`flow_that_expired_before_its_rule_blocks_no_reply_after_a_restart`, `ports_still_decide_after_a_second_start_that_follows_one_without_a_log`,
`ports_decide_for_a_flow_whose_record_a_crash_has_lost` and
`datagram_flow_from_a_low_port_follows_its_first_sender_on_a_node_that_has_evicted_records`.

Two older tests required the opposite for the same packets, and changed: a flow with unusual ports, and one whose record was evicted, kept
their direction through a pause of 400 s. The documented rule is that such a flow is forgotten after 3 min.

A model tester then found that the mark outlived a downgrade, because 0.3.0 leaves the file alone. The mark now holds the node's stored
handshake timestamp, which a run of either release advances. `ports_decide_for_a_flow_of_a_run_that_left_an_earlier_log_in_place` tests that.

That tester also found that a flow which was open at a stop of any length, and revoked since, blocked the replies of a new flow for good. A revoked
flow is now inherited only for 3 min from the file's last write, like any pause. Its peer still blocks it for as long as it has the entry.
`flow_from_before_a_long_stop_blocks_no_reply` failed without that.

That fix reopened a removed flow after a crash of both agents, as another model tester found: a steady flow writes nothing, so the stop looked long.
A run that has had a UDP flow now renews the file's time each minute, and a crashed run counts as a minute longer.
`steady_flow_renews_the_time_of_the_log` and `revoked_flow_of_a_crashed_run_outlasts_the_last_write_of_its_log` fail without that. A forward step of the wall clock still lengthens a stop.

A second start just after a long stop made that look short, because the first had rewritten the file. An inherited record now stores when
its run ended, in 5 bytes on disk and 8 in memory. `second_start_does_not_shorten_the_pause_of_a_flow` failed without that.

**Cost.** A UDP flow appends a second record, and a clean shutdown rewrites the file. Its format is now version 2, and a file of version 1
counts as missing. The end is recorded up to 1 min late. For 3 min after a crash, ports decide for a flow without a record.

## What no filter can tell

After a pause of over 3 min, a datagram from the former server is a late reply or the start of a new flow. Both look the same. If it goes
from a port below 32,768 to the same port above that which had opened the flow, it counts as a reply, as for a subscription. Otherwise it opens
a flow. `datagram_flow_from_a_low_port_to_its_former_client_ends_with_its_rule` is expected to fail, and
`paused_subscription_keeps_its_stream_when_only_its_own_rule_remains` sends the same packets. [The opposite decision](flow-direction-is-guessed.md) swaps their results.

**Settled** by the [stored connection-tracking table](../connection-tracking.md), which also lists what remains.
