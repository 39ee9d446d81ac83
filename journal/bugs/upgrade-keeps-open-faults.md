# Fixed bugs returned for state that was open at the upgrade

**Found by.** A model tester, who ran the regression tests with an upgrade from 0.3.0 just before their last write.

| symptom | cause | fix | cost |
|---|---|---|---|
| After a restore by 0.3.0, a removal was `complete` while lost nodes carried it | only a restore suspected them | the upgrade does, from the time in the epoch | removals wait for the rest of that lease |
| A removal was `complete`, and a node that 0.3.0 had confirmed down then started offline | the upgrade suspected only leases that were not ended | it suspects every stored lease that has not expired | as for any node in `offline_start_tags` |
| An abort widened a rule for a /24 to the /16 | 0.3.0 had rewritten it to the whole new range, which version 5 refuses | the abort of such a renumber refuses to rewrite the whole range to a larger one | also refused if the rule did name the whole range: edit the policy first |
| Addresses were retired before a `drain` that 0.3.0 had raised | the upgrade kept the drain's end | the upgrade restarts the drain | up to one `drain` |

**Tests.** `upgrade_suspects_the_lost_nodes_of_a_restore_until_their_leases_have_ended`,
`upgrade_suspects_the_stored_lease_of_a_node_that_was_confirmed_down`,
`an_abort_widens_no_rule_that_may_have_named_a_subnet_before_the_upgrade` and `a_drain_follows_a_setting_from_before_the_upgrade`.

**Limits and rejected ideas.** The age of the restore comes from two wall clocks, because version 4 has no other record. Ignoring it
would hold the removals of every mesh that was ever restored. A listener hold that 0.3.0 has dropped, and an address that it gave to
a node that enrolled during a renumber, leave nothing to repair from. The changelog says to finish renumbers first.

The tester also saw two failures once each, which were not analysed: event numbers that a restore by 0.3.0 had reused, and an agent
whose resyncs were interrupted under controllers of 0.3.0.

Two more regression tests fail by this method, because 0.3.0 has done the damage before the upgrade. This is by reading the code.

- [Event numbers](restore-reuses-event-numbers.md): a restore by 0.3.0 has already given the lost history's numbers to new events.
  A follower's position is only a number, so nothing tells which history it belongs to. A skip at the upgrade would help only
  events after it, and was not built. Start followers again after such a restore.
- [Interrupted resyncs](interrupted-resyncs-lock-node-out.md): the agent keeps the committed key because `ResyncRequired` names it,
  and a controller of 0.3.0 does not. The private key is erased before the upgrade, so the node must enroll again.
