# A write whose retry got 401 or 403 took effect

A model tester found it on release 0.3.0. The token ended, or the queue changed the scope that an abort needs, between two attempts.

**Cause.** The client doubted a 401 only after a lost attempt, not beside a pending one, and never doubted a 403.

**Fix.** That of `controller-command-after-refusal.md`, with the same tests. The client also doubts both statuses from a controller of 0.3.0.
