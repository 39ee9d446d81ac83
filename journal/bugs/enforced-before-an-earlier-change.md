# A policy was `enforced` while a live node lacked one of its rules

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** One change added a rule for a server whose control link had failed. The next added a rule between two other nodes. It was `enforced`
after 14 ms and named no node, while the server was `live` and refused the first flow.

**Cause.** A change waited for earlier ones only if it affected no node itself.

**Fix.** From state version 5, rule changes are `enforced` in order. Each also names the nodes that lack an earlier one.

**Test.** `a_policy_is_not_enforced_while_a_live_node_lacks_a_rule_from_an_earlier_change`, which failed without the fix.

**Cost.** A live node that does not acknowledge one rule change delays `enforced` for all later ones, until it does or is offline. It delays their
`complete` by `step_timeout`.

**Still open.** A second model tester let the server miss the first change while offline, which was then `enforced`. While it loads its backlog, it is
`live`, and a change that does not affect it names it but does not wait. Waiting would make every returning node delay every rule change, and was not
tried. The expected failure is `a_policy_waits_for_a_returned_node_outside_its_audience`.

**Settled** from state version 6: see [what `enforced` claims](../wait-predictions.md).
