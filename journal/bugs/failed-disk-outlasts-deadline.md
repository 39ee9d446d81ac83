# A node with a failed disk kept a transition open past its deadline

**Found by** a model tester.

**Symptom.** A rotation with a full disk, and a renumber with a read-only one in `offline_start_tags`, never completed.

**Cause.** The first node acknowledged everything, so it was never late, but offered no keys. The second resynced right
after each cut-off, which closed the gate again before the drain had ended.

**Fix.** From state version 5, a rotation cuts off a node whose keys are missing for `grace` after it acknowledged the
request. Past the deadline of a renumber, a node that left its last snapshot unacknowledged and has reported its
listeners is switched by its next resync, so the gate does not
wait for it again.

**Tests.** `a_deadline_cuts_off_a_node_that_acknowledges_and_offers_no_keys`,
`a_node_that_resyncs_and_never_acknowledges_holds_no_renumber_past_its_deadline` in `ceview-rollout`. The oracle of the
simulation took a node that acknowledges for responsive. It now also requires that its keys are not overdue.

**Failed attempts.** The first version switched every node that resynced past the deadline. An existing test showed that the
offline peers of a node that was only confirmed down were then not awaited. The second still switched a healthy node after its first
cut-off, before it had reported its listeners, which a model tester found:
`a_resync_past_the_deadline_switches_no_node_before_it_has_reported_its_listeners`.

**Cost.** A node with a full disk stays cut off after such a rotation until it can store keys. One added state field.
