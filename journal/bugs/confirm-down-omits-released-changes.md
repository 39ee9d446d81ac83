# `confirm-down` said that no change completes, and then completed all

**Found by** a model tester, who followed the restore guide.

**Symptom.** `node confirm-down --state reserved` printed `No change completes or starts because of this.` No confirmation named a change that ended as `aborted`.

**Cause.** The command prints the result of a dry run. A restore stops awaiting a node only at the next check of the timers, which the clock of a dry run never reaches.

**Fix.** A dry run runs that check of the restore on its copy, and then one more entry. It also lists the aborting changes that end. The replicated decisions are unchanged.

**Test.** `the_confirmation_of_reserved_names_lists_the_changes_that_it_ends`.
