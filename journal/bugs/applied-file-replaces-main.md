# A file that had been applied to a part replaced `main`

**Found by** a model tester. Release 0.5.0 refused it.

**Symptom.** `policy apply fleet.hujson --part fleet`, an edit, and the same command without `--part` replaced all of `main`. It took controllers of 0.5.0, a rule
that `main` also had, or a destination outside the part.

**Cause.** The command line had come to check only the files that `policy get` had written. It left the others to the controller's test of their contents, which is a guess.

**Fix.** Without `--force`, every file whose recorded base is in another part is refused again, unless it has `"part"`, which the controller checks. A first fix
exempted any command with `--part`, and a second model tester replaced a third part with a wrong one.

**Cost.** A script that applies one path to several parts needs `"part"` in each file, or `--force` as in 0.5.0.

**Tests.** `a_file_that_was_applied_to_a_part_does_not_replace_main` and `a_file_with_a_base_replaces_another_part_only_if_it_declares_that_or_is_forced`.
