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

## With 2,178 tests

A fresh machine took 1,017 s. The tests ran from 284 to 697 s. The builds at idle priority started with them and got little CPU, so the agent-only binary was
ready at 855 s, and the black-box check ran last. The model check was a likely reason: it reserves three slots, and starts 65 threads.

| change | purpose |
|---|---|
| Every build starts at once, and only those of the tests have the normal priority | The others use the cores that the test build's longest chain of crates leaves idle |
| The release build precedes the idle ones, and the black-box check starts when it ends | The check's 200 s lie within the tests |
| The simulations and model checks run under `nice` | Their threads no longer compete with tests that measure gaps |
| The failed steps' output is repeated last | Only the end of a log was kept, and the cause of a failure was before it |

Their gains were not measured apart.

Tests that had failed on a loaded machine were repeated on 32 shared cores:

| test | load average | failed | margin |
|---|---|---|---|
| `faults/relays.toml`, `faults/staged-rules.toml`, release build | 130 to 170 | 0 of 20 each | |
| the three tests of `system_tun/reload.rs` | 135 and more | 0 of 14 | |
| all of `reload.rs` | 240 to 280 | 0 of 6 | |
| a client's failover | 160, and over 200 | 0 of 2, and 1 of 2 | 0.7 and 1.2 s of 2 s at 160; 3.2 s at 250 |
| 1,000 devices | over 200 | 2 of 3 | 1.6 and 1.7 s of 30 s on 16 cores with priority |

Only a starved machine failed them, so none was changed. The test of 1,000 devices opens 10,000 connections a second and gives each 0.5 s, which probably keeps a slow gateway
overloaded.
