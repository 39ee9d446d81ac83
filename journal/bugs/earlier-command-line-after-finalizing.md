# An earlier command line writes no backup after finalizing

Found by a model tester, with the command line of 0.4.0 against release 0.5.0.

**Symptom.** `controller backup` failed and wrote nothing. `events` and `token list` failed once the cluster had a new kind of entry.

**Cause.** The command decoded the whole backup to print its generation. The API's enums refuse unknown values.

**Fix.** A backup of a later state version is written once its checksum matches. Released programs cannot change, so the upgrade guide now upgrades the
command line before finalizing.

**Test.** `a_backup_of_a_later_state_version_is_verified_by_its_checksum`.

**Open.** The enums are still closed, so this release will fail on the new values of the next. Requests use the same types, and must refuse unknown ones.
