# A file that had been applied to a part replaced `main`

**Found by** a model tester. Release 0.5.0 refused it.

**Symptom.** `policy apply fleet.hujson --part fleet`, an edit, and the same command without `--part` replaced all of `main`. It took controllers of 0.5.0, a rule
that `main` also had, or a destination outside the part.

**Cause.** The command line had come to check only the files that `policy get` had written. It left the others to the controller's test of their contents, which is a guess.

**Fix.** Without `--part` or `--force`, every file whose recorded base is in another part is refused again.

**Cost.** A script that applies one path to several parts needs `--part main`.

**Test.** `a_file_that_was_applied_to_a_part_does_not_replace_main`.
