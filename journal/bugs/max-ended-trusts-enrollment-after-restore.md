# `--max-ended 0` passed for a node that a restore had lost

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** A node used a rule, was lost by a restore, and enrolled again. Its server restarted. The rule's removal passed, although neither end had a record.

**Cause.** A record counted as whole if it reached back to the enrollment. A restore loses enrollments, and the time between the source and itself.

**Fix.** While a restore lies within the period in question, only a record of the whole period counts.

**Test.** `max_ended_trusts_no_record_that_starts_at_an_enrollment_after_a_restore`.

**Cost.** For a day after a restore, `--max-ended` refuses a removal between two nodes that really are new.
