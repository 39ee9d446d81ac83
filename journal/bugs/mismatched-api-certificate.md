# A mismatched API certificate stopped every start

**Found by.** A model tester, on real processes.

**Symptom.** A failed renewal was ignored while the controllers ran, and then none restarted.

**Cause.** The first load returned its error, which only later loads logged.

**Fix.** The controller serves the authority's certificate until the pair matches. An unreadable file is still an error.

**Test.** `a_controller_starts_with_a_mismatched_api_certificate`.

**Cost.** None.
