# `--max-ended 0` removed a rule in use, although neither end reported

**Found by** a model tester, on unreleased code. Release 0.3.0 has it too.

| the gateway is offline, and | cause | fix |
|---|---|---|
| it had shut down cleanly, and the server restarted | Only ends with a lease counted. A released lease says nothing about the last day | Each end that can have forwarded within 24 h counts |
| the server was replaced | Only current peerings counted, and a replacement has none unless it is peered ahead of use | A replacement with a short record counts as a peer of every node that its rules select |

**Test.** `a_stopped_node_and_a_restarted_or_replaced_peer_make_the_impact_unknown`, whose first case failed without the fix.

**Cost.** For a day after a replacement, a dry run that affects it asks the metered nodes at the other side of the rule. It
compares each such replacement with each node that gave no report.

**Open.** A pair whose peering was dropped, as after 6 idle hours, is not unknown although neither end reports. The state keeps no
dropped peerings. Counting every pair that a rule relates would refuse nearly every removal for a day after any server's restart, because
some gateway is always offline. Storing the drops for a day was not tried. `a_dropped_peering_without_a_report_makes_the_impact_unknown`
is expected to fail.
