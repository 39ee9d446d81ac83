# Running all tests in one pool

## Problem

`.ci/run` took 1,964 s on 32 cores. `cargo test` ran 81 binaries one after another, and the system tests ran on one thread.

A wrapper around each test gave the reason. In one run of 1,618 tests, at a load average of 60, the tests took 4,867 s in all but used only 1,909 s of
CPU time. Half of that was in two tests: the model check (449 s) and the fault scenarios (447 s). The rest mostly wait for timeouts.

## What each change gains

| change | gain |
|---|---|
| One nextest pool, with the system tests in it | That run took 434 s with 20 threads beside eight builds, and no test failed |
| One test for each fault scenario | No time. The single test had started 32 labs at once, which no scheduler could account for, and a failure now names its scenario |
| Clippy and the release build run beside the tests, at idle priority | The tests start after 196 s. Clippy ends at 351 s and the release build at about 400 s, so neither delays them |
| The longest tests start first | Not measured apart. The model check and one test of 183 s would otherwise end last |

With all of them, a run from a fresh clone takes under 600 s. Its longest path is the release build and then the black-box check, and the pool takes 312 s.

## Not done

- Splitting the model check by configuration. It already has a thread for each, so its longest one sets the time.
- Merging the test binaries, and caching the previous release's binary. That build ends after 149 s, before the tests' own.
- Shortening the tests' timeouts. They are the product's defaults, and waiting costs a slot but no core.

## Wrong guess

I expected tests that measure gaps to fail beside others, and gave each a second slot. None failed even in the first run, without that reservation.
It stays, because the cost is small.

The first run on an idle machine did find a race: in 3 of 32 runs, a datagram that was sent while its revoked peer's flows were suspended got no ICMP
error. With the fix, 64 of 64 runs passed.
