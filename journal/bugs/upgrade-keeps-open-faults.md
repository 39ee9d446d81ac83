# Fixed bugs returned for state that was open at the upgrade

**Found by.** A model tester, who ran the regression tests with an upgrade from 0.3.0 just before their last write.

| symptom | cause | fix | cost |
|---|---|---|---|
| After a restore by 0.3.0, a removal was `complete` while lost nodes carried it | only a restore suspected them | the upgrade does, from the time in the epoch | removals wait for the rest of that lease |
| A removal was `complete`, and a node that 0.3.0 had confirmed down then started offline | the upgrade suspected only leases that were not ended | it suspects every stored lease that has not expired | as for any node in `offline_start_tags` |
| An abort widened a rule for a /24 to the /16 | 0.3.0 had rewritten it to the whole new range, which version 5 refuses | the abort of such a renumber refuses to rewrite the whole range to a larger one | also refused if the rule did name the whole range: edit the policy first |
| Addresses were retired before a `drain` that 0.3.0 had raised | the upgrade kept the drain's end | the upgrade restarts the drain | up to one `drain` |

**Tests.** `upgrade_suspects_the_lost_nodes_of_a_restore_until_they_are_confirmed_down`,
`upgrade_suspects_the_stored_lease_of_a_node_that_was_confirmed_down`,
`an_abort_widens_no_rule_that_may_have_named_a_subnet_before_the_upgrade` and `a_drain_follows_a_setting_from_before_the_upgrade`.

**Limits and rejected ideas.** The age of the restore comes from two wall clocks, because version 4 has no other record. A
[later fix](upgrade-keeps-restore-timeout.md) ignores it, and holds the removals of every mesh that was ever restored. A listener hold that 0.3.0 has dropped, and an address that it gave to
a node that enrolled during a renumber, leave nothing to repair from. The changelog says to finish renumbers first.

## Four more bugs by the same method

| bug | cause | fix at the upgrade | cost |
|---|---|---|---|
| [A new node got a quarantined address](enrollment-in-renumber-reuses-address.md) | only the start of a renumber carried the quarantine into the new range | it does so for an open renumber | none |
| [A later move freed a held address](later-move-frees-held-address.md) | version 4 has only the generation of the latest retirement | that counts for every retained plan | an interface that has been offline since holds the addresses of up to 16 plans |
| [A follower skipped events](restore-reuses-event-numbers.md) | a restore by 0.3.0 skipped no numbers | it skips them in a mesh that was ever restored, and the follower warns of the gap | one gap |

**Tests.** `a_quarantine_holds_in_a_renumber_from_before_the_upgrade`,
`an_unreported_address_stays_held_through_moves_from_before_the_upgrade` and
`a_position_in_a_lost_history_precedes_every_event_after_the_upgrade`.

**A bug of the second fix.** A model tester found that live interfaces held such addresses for ever, because an agent does not report
on a retirement in which it has no part. An acknowledgement of the bound now ends the hold:
`upgrade_holds_no_address_on_which_a_live_interface_has_reported`.

**Open.** In these cases 0.3.0 has done the damage before the upgrade. The expected failures are `upgrade_repairs_*` and
`interrupted_resyncs_with_the_previous_release_keep_the_committed_key`.

- An assignment deletes the quarantine entry, and the state does not say whether an operator chose the address. Taking it away
  would also end the node's connections.
- Events between the restore and the upgrade have numbers of the lost history. A request has only a number, so a controller cannot
  tell which history it belongs to. Start followers again after such a restore.
- [Interrupted resyncs](interrupted-resyncs-lock-node-out.md): an agent keeps the committed key only if both ends know the field that
  names it. Otherwise the private key is erased. An agent that erased no key would stay cut off in the usual case, in which no offer
  was committed, and offering an earlier key again would defeat the rotation. The node's newer keys are signed by the erased one, but
  accepting that chain outside a restore would change admission for every node. That was not built.

**Since then.** Programs of 0.3.0 are refused, so only the damage in stored state remains. The tests named above are now recorded logs in
`replay-upgrades.zlib` (`../frozen-state-machine.md`).
