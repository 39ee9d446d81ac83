# A deferral held a rule change while the controller was silent

**Found by** seed 15064021 of the simulation, on release 0.4.0.

**Symptom.** A hostile proxy held a rule change for 3.3 s. The node moved to a controller and received the change, but had not applied it 5 s after its commit (R30).

**Cause.** The backlog also had the idle drop of a peering in use, so the node deferred all of it and asked for the peering. The route to that controller
failed 50 ms later. Nothing timed the request, so the node would have noticed only after a regular heartbeat, in up to 5 s more.

**Rejected.** Applying the generations before the drop needs the hash of an intermediate head, and splits a backlog, against R4. Ending the deferral after a
timeout would interrupt an allowed flow whenever the controllers have no majority, against P3.

**Fix.** While a deferral lasts, the node tests its connection every second, with the short timeout of a check request.

**Test.** `node_that_defers_a_rule_change_leaves_a_silent_controller_within_two_seconds`, which fails without the fix. Two such faults in a row can still add up to over 5 s.
