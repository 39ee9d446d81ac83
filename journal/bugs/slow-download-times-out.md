# `backup` and `join` timed out on a slow link

**Found by.** A model tester, on real processes.

**Symptom.** At 2.5 Mbit/s, three downloads of 7.2 MB shared the link until the command gave up.

**Cause.** The hedge and the timeout ignored a response that was arriving.

**Fix.** Both count from the last part of a successful response.

**Test.** `a_download_is_repeated_or_times_out_only_once_it_stalls`.

**Cost.** A controller that pauses within a response costs 2 s.
