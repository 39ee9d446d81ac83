# A silent nameserver stopped every connection

**Found by** a model tester.

**Symptom.** While the first of two nameservers was silent, no agent connected and no leader was elected. Controllers also never
fell back from IPv6.

**Cause.** The resolver waits 5 s for a nameserver. Each dial gave up after 2 s, discarded the late answer, and started a new
lookup. Between controllers the same 2 s also covered every address in turn.

**Fix.** `ceview-proto` runs one lookup for each name in the background, and keeps its answer. A dial that has an earlier answer
waits only 50 ms for a current one. Addresses race with a delay of 250 ms, each with its own timeout. Agents and controllers share
both parts.

**Tests.** `an_agent_enrolls_although_each_lookup_outlasts_a_dial` in `system_underlays`, which failed without the fix.
`resolver.rs` and `address_race.rs` have unit tests.

**Cost.** After a name has moved, the first dial through a slow resolver can take the old address.
