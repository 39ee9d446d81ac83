# Aborting a queued change corrupted those behind it

**Found by** model testers, on release 0.3.0.

**Symptom.** An aborted `node tag --add admin` took effect through a later `--add` on the same node. A queued policy or rollback
completed without its tags. A retag opened a flow that the `deny` test of the policy in force forbids.

**Cause.** A retag is stored as whole identities, which are computed, filtered and tested on the result of the queue. An abort
rebased only the rules.

**Fix.** From state version 5 the abort is refused if the change retags and any other follows it, or if a retag follows it before
the next policy. The refusal names the changes to abort first. Rebasing was not tried: the operator's intent is not stored, and
`apply` cannot run tests.

**Test.** `abort_is_refused_while_a_later_change_depends_on_the_aborted_one`.

**Cost.** Withdrawing a retag from the middle of a queue means aborting and submitting again the changes behind it, even unrelated ones.

**A later lead.** A policy behind an aborted one keeps the aborted rules if its own file has them. That is its submitted text, as
the command line's reference says. A retag cannot inherit them, because that abort is refused.
