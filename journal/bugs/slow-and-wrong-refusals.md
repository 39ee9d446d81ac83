# Two refusals took 8 s, and one had the wrong reason

**Found by** a model tester.

**Symptom.** Without a controller, a dial to a retired address timed out, and a node without a lease refused after 8 s. Port
exhaustion read "address retired".

**Cause.** A lookup always waited for a controller's answer, and took a missing lease for the agent's start. Port exhaustion had
the error kind of a retired address.

**Fix.** A node refuses an address that it knows as retired, from its peers or its stored ranges, unless a controller names a new
owner within 0.5 s. Lookups wait for a lease only in the agent's first 8 s. Port exhaustion is `QuotaExceeded`.

**Tests.** `refusals_wait_for_no_controller` and `port_exhaustion_is_a_quota_error`, which failed without the fix.

**Cost.** On a slow link, the first dial to the next owner of a retired address can be refused.
