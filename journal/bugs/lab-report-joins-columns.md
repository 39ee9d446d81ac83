# The lab's report joined two numbers

**Found by** a model developer. An audience of 922 and a p99 of 118,006.5 ms read as `922118006.5 ms`.

**Cause.** A duration of 100 s fills its column, and only padding separated the columns. Queued changes can take that long.

**Fix.** A space precedes each column. It costs nothing.

**Test.** `durations_of_minutes_stay_in_separate_columns`.
