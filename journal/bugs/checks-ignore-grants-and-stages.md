# Limits, dry runs and waits ignored grants, stages and ephemeral nodes

**Found by** model testers, on unreleased code, except for the last row, which was a known issue of 0.5.0.

| symptom | cause | fix | test |
|---|---|---|---|
| A retag passed `--max-opened 0` and opened a flow of a grant | The diff had only the policy's rules | A retag is also compared with the grants' rules | `a_retag_opens_the_flows_of_a_grant_and_ends_those_of_a_grant_that_it_revokes` |
| A retag that got a grant revoked passed `--max-ended 0`, and was `complete` while the grant worked | The revocation is a change of its own | Each step has the grants that it leaves, and a withdrawal names its retag | the same, and the next |
| A second retag completed before the first had withdrawn its grant | A withdrawal held only its own generation | It holds each later retag of one of its nodes. Holding every later change of `main` was tried, and broke the promise that a grant delays no unrelated change | `a_retag_and_its_successor_are_open_while_a_grant_that_it_took_away_can_be_used` |
| Dry runs of grants, and of retags beside a stage, were wrong, and a stage disabled the `accept` tests of `main` | They took both versions of a stage as in force, or neither | [Each version is a state](checks-see-one-state.md) | `tests/it/parts/queue_states.rs` |
| A team's grant resolved a name with the `hosts` of `main` | The ends were parsed before the part was chosen | They are parsed with that part's text in force | `an_access_grant_uses_the_hosts_of_its_own_part` |
| `--max-ended 0` removed a rule that CI jobs had just used | Flows with a removed end were dropped, and an empty side of a rule counted as heard | A removed ephemeral node stays in the state for 24 h whatever `offline_deadline` is, and its peers are asked | `the_flows_of_a_removed_node_count_for_the_limit_of_ended_connections`, `a_removed_node_is_kept_for_as_long_as_a_dry_run_counts_its_flows` |
| A confirmed removal was `complete` while two offline nodes exchanged its datagrams | Each took the other's datagrams for replies, although neither accepted the flow | A source of a removed UDP rule never counts as closed | `the_end_of_a_stage_waits_for_offline_nodes_that_send_each_other_its_datagrams` |
| `--revert-after` kept an edit of only the tests | A change without a rule delta started as an ordinary one | It is a stage if its text differs | `a_timer_undoes_an_edit_that_changes_no_rule` |
| An unconfirmed policy was called queued, and an advance did not warn of a grant | Both read only ordinary changes | They read stages too | `reading_an_unconfirmed_policy_does_not_call_it_queued`, `a_step_warns_of_a_grant_that_keeps_its_removed_flow_open` |
| A wait for a skipped removal succeeded although a wider rule reopened its port | `is_undone` compared rules | It also intersects the later rules with the removed ones, by port and by nodes (`Behavior::ReopenedSkips`) | `a_skipped_removal_is_undone_by_any_later_rule_that_allows_its_flow` |

**Rejected.** A flow diff for each skipped change would be exact, but costs a pass over the fleet for each of up to 512 changes in one entry. The intersection errs
toward `is_undone`. It also reads the rules under which the skipping change's retags bring a node:
`a_skipped_removal_is_undone_by_a_retag_that_brings_its_flow_under_another_rule`.

**Cost.** A retag beside active grants takes two comparisons. The end of a staged removal of a UDP rule waits for offline pairs that are both its sources and its destinations.
