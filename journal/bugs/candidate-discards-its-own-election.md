# A candidate gave up an election that it was winning, and a lagging voter led

**Found by** `a_controller_whose_state_lags_neither_keeps_nor_gets_the_leadership`, which failed in 3 of 60 runs at a load average of 340.

| cause | fix |
|---|---|
| A candidate campaigned again after 300 to 600 ms unless its *own* disk was slow, which discarded the answer of a slower voter | It waits while a voter that answers pings has its request |
| A lagging voter campaigned after 2.7 s without a leader, although it had just voted for a candidate with a log as new as its own | That time starts again at each vote |

**Cost.** A candidate whose voter has a hung disk waits up to 7 s. The other voters' campaigns do not.

A leader that stops still hands over to a lagging voter if no other answers within 700 ms.

## Three tests that were wrong

The same runs, of every test in `controllers` and `restore` ten times, showed these.

| test | fault | now |
|---|---|---|
| `requests_about_controllers_are_audited_with_the_operator_and_survive_a_restore` | It allowed the second attempt of a slow request only if its entry came next | It allows a repetition anywhere, and nothing else |
| `the_status_has_the_leader_although_the_first_controller_reaches_none` | It killed removed controllers, which exit by themselves | It requires that exit |
| the samples of releases | Tests that share a sample's addresses waited at most 60 s for each other | That lock has no timeout |
