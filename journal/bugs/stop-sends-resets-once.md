# A clean stop loses some of its resets

**Found by** a model tester. Release 0.3.0 has it too. **Open.** No fix was tried, for lack of time.

**Symptom.** A userspace agent with 300 idle connections stopped, on a link of 2 Mbit/s. About 107 of its `--tun` clients were reset. Without
UDP, 832 of 1,000 were. A client that only reads stays connected.

**Cause.** The resets leave once, in one burst, and nothing acknowledges them. Pacing or repeating them would fit only about 2,000 into the
stop's 1 s on that link. A complete fix would have the peers probe their connections after the restart, which would also cover a crash.

**Test.** `a_stopping_stack_repeats_its_reset` is expected to fail.
