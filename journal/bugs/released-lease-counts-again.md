# A released lease delayed a cut-off by a day

**Found by** a model tester.

**Symptom.** A node with a lease of 10 s stopped forwarding, but was not listed as cut off.

**Cause.** A grant kept the later of the two ends, even if a clean shutdown had released the earlier lease.

**Fix.** From state version 5, a grant ignores the end of a released lease.

**Tests.** `only_an_unreleased_lease_outlasts_a_shorter_one` in `ceview-rollout`.

**Cost.** None.
