# What the fixes of 0.6.0 cost

`scenarios/freight.toml` ran at 40,000 nodes on 32 vCPUs, alternating with 20414b6b (0.5.0), with a new seed for each run. [Performance](../docs/performance.md#one-machine) has the last series in full.
The comparison includes the features and the speed work of 0.6.0, so it does not show the cost of a single fix.

| series | commit | median change, p99 in ms | enrollment, s | vCPU delay, s | verdicts |
|---|---|---|---|---|---|
| first | bb19c530 | 90, 86, 78 | 5.8, 6.3, 5.8 | 24, 4, 2 | passed |
| | 0.5.0 | 95, 107, 97 | 4.3, 3.6, 3.3 | 26, 18, 17 | passed |
| second, on a busy host | af3382ec | 225, 166, 146 | 7.3, 8.6, 6.1 | 606, 573, 262 | the first failed, with one violation and a TCP gap of 2.3 s |
| | 0.5.0 | 151, 134, 131 | 4.2, 3.2, 5.4 | 963, 338, 336 | the first failed, with 97,800 violations and gaps of 100 s |
| third, because of that | af3382ec | 86, 115, 96 | 5.9, 6.2, 5.8 | 2, 28, 2 | passed |
| | 0.5.0 | 113, 102, 112 | 4.8, 3.4, 4.0 | 11, 4, 3 | passed |

Enrollment is slower in every pair, probably from the [paced admission](admission-under-faults.md). Rule changes were faster in five of the six pairs on a quiet host, and slower in all three on the busy one. Neither
that nor the loss of 5 to 11% in a hub's throughput was traced.
