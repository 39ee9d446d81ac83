# `controller remove` exited with 1, and then took effect

A model tester found it on release 0.3.0. The first attempt waited in a partitioned controller while the second was refused.

**Cause.** Only a `Submission` commits the refusal of a final attempt. A membership change is a Raft entry of its own, which no refusal fences.

**Fix.** One middleware turns every refusal of a final attempt into 504, unless it is committed or holds in every state. A new route is
therefore safe by default. A plain 504 would make the client retry until its timeout, and would turn every slow refusal into status 3,
because the client asks a second controller after 500 ms. So a header says that this attempt was refused. The client then starts no
more, and reports a refusal once all have answered.

**Cost.** While a controller holds an attempt without answering, a refused command on controllers waits for `--timeout` and exits with 3.

**Tests.** `every_write_route_commits_the_refusal_of_a_final_attempt_or_reports_an_unknown_outcome`,
`a_write_is_refused_only_when_no_attempt_can_still_take_effect`.
