# A guessed base let an apply undo later changes

**Found by** model testers, on the release binary.

**Symptom.** Each of these reopened a removed flow, or removed another operator's grant, without a message:

- a stale file that added a port to a grant which another operator had removed;
- a file that `git checkout` overwrote after `policy get`, and a second job with the same token;
- an inventory row without `export_digest` from before a retag;
- a team's file, applied by an admin without `--part`. The refusal for the team's own token advised that.

A pull request's dry run with a read-only token also warned of conflicts that the job did not have.

**Cause.** A record of who had read what counted as proof of a file's base, only whole elements were compared, and own changes never counted.

**Fix.** See "The second design" in `journal/policy-base.md`. A row without a digest has no base, so it cannot undo another operator's last
change of a tag, user or site. A text without `"part"` is compared with the other parts. A read-only token's dry run lists what it reverses, and
claims no conflict.

**Cost.** Restoring what another operator removed, at any time, needs `--if-match` or `--force` once. An apply with an unstated base scans
the saved and the submitted text once more if others have written, and the first one after a controller's start scans up to 64 MiB of history.

**Tests.** `unseen_changes` of `ceview-rollout`; `older_contents_in_a_downloaded_file_restore_no_removed_grant`,
`only_writer_needs_no_force_whichever_directory_it_uses` and `undeclared_file_of_a_part_does_not_replace_main` of the operator tests.
