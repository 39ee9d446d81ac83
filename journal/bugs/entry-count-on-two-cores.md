# The test of entry counts failed on two cores

**Found by** a run of `tools/run-tests` on two cores. `counts_for_each_node_stay_within_their_limits` then failed two of three runs alone, with 598 and 629 entries against a limit of about 570.

**Cause.** The test was wrong. It allows 250 entries for each second by which a phase is slower than usual, because the controllers send a batch every 10 ms while reports arrive. The enrollment's
phase also has the move to the proxies, and took 5.3 to 5.6 s however slow the enrollment was. So that allowance never applied.

| cores | runs | enrollment, s | entries |
|---|---|---|---|
| 16 | 3 | 0.55-0.66 | 392-429 |
| 2 | 12 | 0.90-1.31 | 485-615 |

**Fix.** The allowance also follows the time of the enrollment itself, from 0.6 to 2 s. The limit is unchanged at the usual speed, and higher on a slower machine. Another model checked that, and proposed the cap. The test now misses a change that both slows the enrollment and adds up to 250 entries for each extra second.
