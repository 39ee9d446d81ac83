# `refresh-config` copied a partitioned controller's membership

**Found by.** A model tester, on real processes.

**Symptom.** The operator file lacked a new controller, and `status` said that there was no leader.

**Cause.** The status is not linearizable, and a partitioned controller answered a hedged request before the others had
waited for it.

**Fix.** `refresh-config` asks with `stale=false`. A request for the status is hedged only after that wait.

**Test.** `only_a_majority_answers_a_request_for_the_current_status`.

**Cost.** A paused controller delays `status` by 1.2 s instead of 0.5 s.
