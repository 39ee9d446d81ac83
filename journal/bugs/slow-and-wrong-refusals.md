# Two refusals took 8 s, and one had the wrong reason

**Found by** a model tester.

**Symptom.** Without a controller, a dial to a retired address timed out, and a node without a lease refused after 8 s. Port
exhaustion read "address retired".

**Cause.** A lookup always waited for a controller's answer, and took a missing lease for the agent's start. Port exhaustion had
the error kind of a retired address.

**Fix.** A node refuses an address that it knows as retired, from its peers or its stored ranges, unless a controller names a new
owner within 0.5 s and two round trips. Lookups wait for a lease only in the agent's first 8 s. Port exhaustion is `QuotaExceeded`.

**Tests.** `refusals_wait_for_no_controller`, `port_exhaustion_is_a_quota_error` and
`retired_address_is_refused_only_once_a_controller_could_have_answered`, which failed without the fix.

**Failed attempts.** The first fix waited a fixed 0.5 s, in which no answer crosses a satellite link. The first dial to the next owner of a
retired address was then always refused. It also covered only lookups. A packet, as from `--tun`, still waited for a controller unless its address was a peer's
in the last renumber, and an allowance of the black-box check hid that. The node now refuses packets for a retired range after the same
time (`a_connection_to_a_retired_range_is_refused_without_a_controller`).

The second fix took the round trip from the TCP handshake. A model tester put a proxy on the LAN of a site with a 0.7 s uplink, where
that is the LAN's, and the first dial was refused again. A lookup now sends a heartbeat, and waits for the controller's decision for as
long as heartbeats are answered, up to the 8 s of any lookup, after which it reports a timeout. The heartbeat's own timeout uses the
delay of the controller's last answer (`first_lookup_finds_the_new_owner_of_a_retired_address_behind_a_fast_handshake`). Waiting until
the session fails over would need no estimate, but takes over 1.5 s on a link that silently drops packets.

**Cost.** A heartbeat for each lookup of a retired address. A [later fix](first-dial-to-new-owner.md) limits all of this to
retired ranges.

**Open.** In an agent's first 8 s, a dial waits for the lease. No fix exists that keeps that dial working. Take two runs: in one the controller is paused
for good, as in the test, and in the other for 2 s, as in an election. The agent sees the same in both for those 2 s. So a refusal in the first also refuses an allowed connection in the
second, which 0.3.0 completed, and fails the applications that start with the agent. The late refusal has the right reason, and `status` gives it at once.
`starting_agent_without_a_lease_refuses_immediately` is expected to fail.
