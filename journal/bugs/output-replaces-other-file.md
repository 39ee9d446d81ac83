# An address map or a lab report replaced any file

**Found by** a model tester. `renumber --dry-run --write-map FILE` overwrote a backup, a snapshot, and the operator file with the only token.

**Cause.** Only `controller backup` checked its target. `lab run --report` had the same mistake.

**Fix.** All three replace a regular file only if it is empty or begins like their own output.

**Cost.** A map whose header was edited, or a reformatted report, has to be deleted first.

**Test.** `an_address_map_and_a_lab_report_replace_no_other_file`.
