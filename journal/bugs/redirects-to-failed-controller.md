# Controllers did not rebalance for a minute after a failure

**Symptom.** After two of four controllers restarted, another kept 68 of 180 nodes for 60 s (R31). The test of the balance failed now and then.

**Causes.** There were three.

1. A failed controller stays in the state until `replica_timeout`, and soon has no nodes. The survivors redirected their nodes to it.
2. A connection got one redirect a minute, so those failed moves used up every redirect until long after the controller was back.
3. Only a replica's own excess started a move. With 20, 20, 19 and 1 nodes nothing moved, although the test requires 8 on each. Rounding
   each target's share down could also leave a plan empty.

**Fix.** Only a replica that has reported within a second is a target. A connection's redirects back off from 4 s to 256 s. A deficit starts
a move like an excess, and each move goes to the replica that lacks most.

**Result.** 180 nodes, two of four controllers killed and restarted 12 s later, three runs of each binary side by side, at a load average of 42 on 32 cores:

| | the survivors' nodes before the restart | time until all are within 8 of the mean |
|---|---|---|
| 0.4.0 | 44 and 136; 137 and 43; 137 and 43 | 54.9, 54.9 and 54.8 s |
| fixed | 79 and 101; 99 and 81; 102 and 78 | 2.7, 3.3 and 3.3 s |

The three fixes were not timed separately.

**Tests.** The unit tests of `redirects.rs`, one of which covers every distribution of 60 nodes. The test of real processes is unchanged.

**Cost.** A node that can never reach the target gets five redirects in its first minute instead of one, and a quarter as many later.
