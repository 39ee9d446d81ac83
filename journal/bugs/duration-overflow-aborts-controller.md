# A duration of 2^64 seconds aborted a controller

A model tester found it on release 0.3.0. A dry run with `"deadline": "18446744073709551615s 1000ms"` from a read-only token
aborted each controller that it was sent to.

**Cause.** `humantime` 2.4.0, the newest release, carries nanoseconds only above one second, and `Duration::new` panics on exactly one.

**Fix.** `ceview_api::parse_duration` gives the library one term at a time, which cannot reach that case, and adds them itself. It refuses
more than a million years, so that no accepted value overflows a clock. The API, the command line, `controller.toml` and scenarios use it.
Catching the panic is impossible, since release builds abort. A limit on digits would have refused `86400000000000ns`.

**Tests.** `terms_add_up_and_no_sum_overflows`, `an_overflowing_duration_is_refused_in_every_field`.
