# Gaps and late gateways when thousands return in a rotation

**Found by** model testers, on release 0.3.0, in two scenarios of 40,000 nodes on one machine of 32 cores. **Open:** the causes are not traced.

| scenario | 0.3.0 | commit 3a97556, one run beside other work |
|---|---|---|
| `rotations-with-outages` | 2 to 7 flows to the busiest hub pause; 44 to 63 gateways stay offline for over 10 s | 7 flows pause for 6.2-7.0 s, against a limit of 6.1 s; 72 gateways |
| `changes-with-controller-faults` | TCP gaps of 5-9 s, late gateways, and in one of two runs an early `enforced` | no gap over its limit and no early `enforced`; 41 gateways are switched late in a renumber |

The CPUs were typically 10-40% idle, so a shortage of the whole machine does not explain it. Single processes were not measured.

**Test.** `.ci/run scale` expects both failures. It is no default stage, because the result depends on timing.
