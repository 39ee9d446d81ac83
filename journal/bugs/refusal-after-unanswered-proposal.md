# A refused revocation took effect later

A model tester found it on release 0.3.0. A follower lost its connection as it forwarded a request. It returned the refusal of its own
second copy as 404, and TCP then delivered the first.

**Cause.** The controller's retry did not count as an attempt without an answer.

**Fix.** After such an attempt, a refusal is an unknown outcome. `late-proposals.md` did that for entries of the mesh, and missed the
refusals of membership changes, which are another variant.

**Tests.** `a_refusal_is_not_final_after_an_attempt_without_an_answer`, `a_refused_membership_change_is_not_final_after_an_attempt_without_an_answer`.
