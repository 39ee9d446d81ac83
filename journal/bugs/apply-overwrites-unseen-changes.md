# `policy apply` overwrote what another operator had done

**Found by** a model tester, on release 0.3.0.

**Symptom.** An outdated file was accepted once three retags of 40,000 nodes had pushed the other operator's edit out of the history.
A file that had a queued rule was accepted after another operator had aborted that rule.

**Cause.** The check listed the retained, unaborted versions after the caller's last read, and took an empty list as agreement.

**Fix.** It also refuses if the history does not reach back to that read, or if someone else aborted a version that the caller had
seen. After an abort `policy get` returns an earlier ID, so a read before the caller's own apply looks like one after the abort. The
client therefore records its own change as read. An older client with an earlier read misses the abort of its own change.

**Tests.** `apply_does_not_bring_back_a_rule_that_another_operator_aborted` and
`apply_is_refused_if_the_history_has_forgotten_what_followed_the_last_read`.

**Cost.** An operator whose last read or apply is older than the history needs a `policy get`, even if nothing has changed.

A read no longer counts as the base of a file: see [the base of a policy file](../policy-base.md).
