# The path of a write, and dry runs

## Problem

Submitting a policy is the start of the headline measurement. It also has to be right on a replica that
lags: a revoked token must not write, and a policy's tests must see the nodes and tags that were saved
before it.

## Confirming the state without adding a round trip

| option | result |
|---|---|
| trust the local state | a follower accepts a token that was just revoked, or refuses a policy that names a node just imported |
| ask the majority, then validate | correct; adds a read-index round trip |
| validate in the state machine | every replica parses every policy while it holds up generations, and a later release's parser could diverge on replay |
| do both at once, and validate again if the state moved (chosen) | correct; the round trip hides behind the parse |

"Moved" is a change in the event sequence, because every entry that can affect validation logs an event.
The generation would not do: peerings advance it all the time.

Five controllers on loopback without nodes, release build, one kept-alive connection, 40 requests of each
kind, at a load average of 82 on 32 cores. Median and worst, in ms:

| request | on the leader | on a follower |
|---|---|---|
| stale read | 0.6, 5.5 | 0.6, 7.2 |
| linearizable read | 1.2, 5.3 | 1.4, 6.5 |
| smallest write | 6.6, 13.5 | 7.8, 15.5 |
| policy of 2,000 grants (200 KB) | 15.7, 26.2 | 17.3, 42.9 |

So the overlap saves 0.6-0.8 ms here, which is little. Between regions it is a whole round trip, or two
from a follower. The serial variant was not built. A policy costs 9 ms more than the smallest write, in parsing,
replicating and applying it; those were not separated.

A wait for a change state needs no majority when the state is reached, because states only advance. The
handler wakes on each applied entry. Only a timed-out poll asks the majority, which is how a client
leaves a partitioned replica.

## Without the read index

Between regions the overlap still leaves one round trip before the proposal. A valid rule change is now proposed at once,
with the event sequence on which it was validated, and the state machine refuses it if that has moved. The request then
takes the path above, which costs one more entry. Refusals still wait for the read index, so a stale replica refuses nothing.

With three regions 30, 30 and 60 ms apart, the median change for every node was saved after 116 ms before, and after 55 to
64 ms in three runs since, all without proxies. Other changes landed in between. The price: in the moment after a majority
is lost, a rule change ends as unknown where it used to end as not saved.

## Read, modify, write

`node tag --add` and `settings set` read the state and write a whole value, so two at once would lose one
edit. Each action is now conditional on what it read, and the controller prepares it again after a conflict.
A plain `policy apply` is not conditional, so concurrent ones cost no retries.

## Dry runs

A dry run applies the real action to a copy-on-write copy of the state, and reads the result. A separate
predictor would be faster for a renumber, but it could disagree with the state machine about a refusal.

`benchmarks/operator_latency.py --nodes 4000` with 20,000 rules, three runs, at a load average of 100-120.
Whole commands, in ms:

| command | idle: median, worst | during a rotation |
|---|---|---|
| `policy check` against the cluster | 141, 173 | 199, 211 |
| `policy apply --dry-run` | 116, 135 | 129, 195 |
| `policy apply --inventory --dry-run` | 124, 135 | 142, 226 |
| `renumber --dry-run` | 127, 139 | 152, 154 |
| `node list` | 33, 44 | 41, 52 |

At this size the rules dominate: `policy explain`, which does little but parse them, takes 43 ms. The part
that grows with the nodes needs the run at 40,000. If that misses one second, the first thing to try is to
compute the flow diff and apply the action on separate threads.

## A loop of writes starved the followers

Without the read index, a client at the leader saves its next change before a follower has applied the last one, so each attempt of
the follower is outdated. With three clients in closed loops, one request was refused after 64 attempts, and the worst of 1,245
others took 42. A rule change within 50 ms of that controller's last write now waits for the read index: the worst of 1,524 took 5.

That helped only a follower that was as fast as the leader. Against one loop of small changes at the leader, a policy of 10,000
grants at a follower was refused three times out of three, each after 64 attempts and 4 to 5 s. The interval is gone.

| option | result |
|---|---|
| Forward conflicting requests to the leader | Every route would need a second transport, and a fallback for 0.2.0. Not built. |
| Send the whole policy on a retry | `apply` would compute the difference (R23), and a rollback still conflicts. Not built. |
| A queue from the first refusal | The loser of a race between two operators is refused for good, and would need another entry to leave the queue. Not built. |
| Precedence after the second refusal (chosen) | Each replica reads it from the log, so it needs no message and no stored state. A request without a conflict checks an empty table. |

The policy of 10,000 grants is now saved in 265 to 344 ms. Three closed loops, one at each controller, ran three times for 15 s at
a load average of about 55. They saved 2,374, 2,659 and 3,339 changes, of which the followers' shares were 27% or 28% each. The
worst took 119 ms, and none took more than 5 attempts after its early one.

A controller that fails just after the second refusal delays other rule changes by up to 1 s. A policy that takes longer than that
to prepare gets no precedence, and neither do controllers of 0.2.0 give it.
