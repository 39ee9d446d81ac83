# A late retry was applied again

**Found by** a model tester, on the release binary.

**Symptom.** A retry after 20,000 other writes saved its policy again, and reopened a removed flow. A script can make that many in seconds.

**Cause.** Outcomes were evicted by count, so other clients' load decided how long a retry was safe.

**Fix.** From state version 7 on, a short form of each outcome is kept for 24 to 25 hours. Memory is bounded by refusing writes and not by evicting:
one operator name can make 1,000,000 in that time, and revocations are exempt. A key is opaque, so a retry after that time is still a new request.
The client of this project retries only until its timeout.

**Cost.** About 12 bytes of snapshot for each write of the last day.

**Test.** `an_outcome_lasts_a_day_however_many_requests_follow`.
