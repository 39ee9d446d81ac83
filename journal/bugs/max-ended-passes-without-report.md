# `--max-ended 0` removed a rule in use, although neither end reported

**Found by** a model tester, on unreleased code. Release 0.3.0 has it too.

| the gateway is offline, and | cause | fix |
|---|---|---|
| it had shut down cleanly, and the server restarted | Only ends with a lease counted. A released lease says nothing about the last day | Each end that can have forwarded within 24 h counts |
| the server was replaced | Only current peerings counted, and a replacement has none unless it is peered ahead of use | A replacement with a short record counts as a peer of every node that its rules select |

**Test.** `a_stopped_node_and_a_restarted_or_replaced_peer_make_the_impact_unknown`, whose first case failed without the fix.

**Cost.** For a day after a replacement, a dry run that affects it asks the metered nodes at the other side of the rule. It
compares each such replacement with each node that gave no report.

## Dropped peerings

**Symptom.** A pair whose peering had been dropped, as after 6 idle hours, was not unknown although neither end reported.

**Cause.** The state kept no peering that had ended.

**Fix.** From state version 5 it keeps each for 24 h. Such a pair counts like a current one, and its metered end is asked if the other has a gap.
The state lacks the peerings of a lost history and the drops before an upgrade, so for 24 h after either, every pair that an affected rule relates counts.
At a million such pairs, all are unknown without a comparison of their verdicts.

**Rejected.** Always counting every related pair would refuse nearly every removal for a day after any server's restart, because some gateway is
always offline. One time of the last drop for each node is nearly as coarse, because a hub always has a recent one.

**Tests.** `a_dropped_peering_without_a_report_makes_the_impact_unknown` and `a_lost_peering_without_a_report_makes_the_impact_unknown`, which both
failed without the fix.

**Cost.** One map entry in the state for each pair whose peering ended in the last 25 h. `--max-ended` refuses more often on the day after an upgrade or a restore.
