# A gateway that was paused beyond its lease delivered a removed flow

A model tester found it on release 0.5.0. The controllers take the end of a gateway's lease as the end of its devices' nodes. After a pause, those nodes raced with the supervisor,
which polls every 25 ms, and their own leases were still valid.

**Fix.** The gateway's node publishes a `SharedLease` for each uninterrupted period of forwarding. A device's node keeps the one in which it started, and checks it
where it checks its own lease, and again before the last hop. A new lease does not revive an ended period, so the supervisor restarts the nodes even if no poll saw the gap.

**Cost.** One atomic load for each turn, and one clock reading for each batch to a device. It was not measured.

**Tests.** `a_renewal_extends_a_period_only_before_its_end`, and `a_gateway_that_resumes_after_its_lease_delivers_nothing`, which fails only if the old code loses its race.
