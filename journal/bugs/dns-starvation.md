# Unknown names blocked DNS answers for peers

**Found by** a model tester.

**Symptom.** Without a controller, 250 queries a second for an unknown name made queries for a peer time out.

**Cause.** Each waited 8 s in one of 1,024 slots, and a new query was dropped when none was free.

**Fix.** A new query displaces the oldest.

**Tests.** `dns_answers_while_unknown_names_wait_for_a_controller` in `applications.rs`, which failed without the fix.

**Cost.** Under such a load, a query that needs a controller can be dropped before its timeout.
