# A cluster with 0.3.0 diverged on a revoked token

A model tester showed it on unreleased code. A request that committed after its token's revocation was refused by a new controller,
and applied by one of 0.3.0.

**Cause.** The request's token hash entered the log at state version 4, and 0.3.0 skips added fields.

**Fix.** `Command::restrict_to` limits a version 4 log to what 0.3.0 knows (`../state-versions.md`).

**Test.** `only_what_release_0_3_0_decodes_enters_the_log_at_version_4`.
