# A controller whose state lags

## Problem

Raft elects by the log, and the leader answers a proposal once it has applied it. With the apply thread of one follower starved, that
follower got the leadership at a shutdown, every replica's batches stalled, and after `replica_timeout` all nodes counted as offline.
Changes were `enforced` in 0.5 s, and reached the nodes up to 13 s later.

## The leader

A controller lags if it has not applied an entry that was committed a second ago. A count of entries was rejected: 200 are 10 s of an
idle log, or a fraction of a second in a storm of acknowledgements.

| option | result |
|---|---|
| Never campaign while lagging | Not enough. It can be the only one with the newest log, and a leader can start to lag |
| Let followers take the reply from their own state | Not built. Reads, ticks and membership changes would still wait for the leader |
| Campaign only after three election timeouts, and hand over to a voter that does not lag | Chosen |

With 4,010 nodes, the starved follower and a shutdown of the leader, the other follower took over in 31 ms, and P5 held (one run, on a
busy machine). Changes took up to 5.6 s while the starved replica still had nodes: it gives them up only after 3.5 s without a commit.

## `enforced`

Waiting a further 60 s for every node of a silent replica would be the strictest rule. In a fleet that churns, some node always goes
away during a failover, so every failure of a controller would hold `enforced` for 70 s. Instead `replica_timeout` runs only while
some replica reports, and does not end while nodes of the silent one are still arriving elsewhere, for at most 60 s.

What remains: a node that can reach only the failed controller is offline after that time, like one behind a broken link.
