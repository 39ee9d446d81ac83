# Two steps of the runbook's restore failed

**Found by** a model tester, on real processes.

**Symptom.** `policy apply --inventory` refused an export with the lost tags. No change completed while an imported row had not enrolled.

**Cause.** Such an export's digest differs from the restored tags, exactly as an outdated one does, so it needs `--force`. A reserved name may have
enrolled in the lost history, so it needs a confirmation. The runbook had neither.

**Fix.** The runbook has both steps, and the refusal mentions a restore.

**Test.** The tester's script, with those steps.

**Cost.** None.
