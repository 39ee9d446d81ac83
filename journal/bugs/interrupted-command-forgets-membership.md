# An interrupted or refused command did not store the membership

**Found by.** A model tester, on real processes, in the second fix of `old-disk-of-sole-voter.md`.

**Symptom.** An operator file from before a growth saved a change, and its wait ended with Ctrl-C. An isolated image of the first
disk then gave that file the old policy, and confirmed a write. The same followed a command that the grown cluster had refused.

**Cause.** The command line wrote `FILE.membership` only after the command had returned, and only a successful response named the membership.

**Fix.** The client calls back as the response's header arrives, and the command line writes the file before it prints anything from
that response. Refusals name the membership too, except status 401 and 5xx.

**Test.** `an_operator_file_learns_the_membership_from_a_refused_or_unfinished_command`.

**Cost.** None: the file is still written once for each membership.
