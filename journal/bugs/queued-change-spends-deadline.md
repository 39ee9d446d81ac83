# A queued change spent its default deadline in the queue

**Found by** a model tester.

**Symptom.** Two nodes were cut off 10 s after the change had started, with most of their leases left.

**Cause.** The deadline ran from the time at which the change was saved.

**Fix.** From state version 5 a default deadline starts with the change. An explicit one still covers the queue.

**Tests.** `a_default_deadline_starts_when_the_change_leaves_the_queue` in `ceview-rollout`.

**Cost.** Such a change can stay open for longer.
