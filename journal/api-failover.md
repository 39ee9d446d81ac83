# Finding a controller, and knowing what happened to a write

## Problem

A command has a list of controllers. A dead one refuses the connection at once, but a paused or
partitioned one accepts it and says nothing. The operator also has to know, from the exit status,
whether a failed write can still take effect.

## Options

| option | cost of a silent controller | drawback |
|---|---|---|
| a timeout for each attempt | the timeout | it must exceed the slowest honest request, or that request restarts for ever |
| ask every controller at once | none | five parses and five log entries for each policy, on the measured path |
| keep the attempt, and ask the next one too after 500 ms (chosen) | 500 ms | attempts overlap, so their answers can disagree |

Only the third was built. `settings set` on three controllers, in a development build at a load
average of about 80 on 32 cores, three runs each:

| paused controller | time |
|---|---|
| a follower that the command does not try | 20-24 ms |
| the follower that it tries first | 525-545 ms |
| the leader | 989-1,091 ms, with the election |

The first version gave every request the same 500 ms. A 2 MB policy on a slow link would then be sent to
each controller in turn, with the copies sharing the link, so a body now adds 1 ms for each 4 KB. That
came from reading the code; it was not measured.

## A refusal is not final by itself

The first guess was that an idempotency key makes overlapping attempts safe. It does so only for
accepted requests, because the state machine remembered only those:

1. Controller A receives a renumber, and is paused.
2. Controller B refuses the retry, because another renumber is open. The command exits with status 1.
3. That other renumber completes, A resumes, and the refused renumber starts.

Three fixes were considered:

- Exit with 3 after any refusal that follows an unanswered attempt. Correct, but every typo would have an
  unknown outcome for as long as the first controller in the file is silent.
- Remember every refusal. Each bad request would cost a log entry, and would evict accepted keys.
- Commit a refusal only if the client says that an earlier attempt is in doubt (chosen). The controller
  proposes `Action::Refuse` under the same key. Whichever reaches the log first is the outcome of both.

`failover/tests.rs` has the table of cases. One hole remains: an attempt that is refused with 401 cannot
commit anything. After a lost attempt that gives status 3. Beside an attempt that is still pending it gives
status 1, so that a wrong token with one silent controller is not an unknown outcome. That is wrong only if
the token ended between the two attempts and the silent controller had already authorized the first.

## Token secrets

A retried `token create` has to print the secret of the attempt that was saved, and controllers store only
hashes. Deriving the secret from the caller's token and the idempotency key would let a leaked, revoked
admin token and a guessable key reproduce every token that it had created. The client therefore generates the
secret and sends it with each attempt.
