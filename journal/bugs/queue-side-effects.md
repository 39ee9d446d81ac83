# Requests ignored what they did to the rest of the queue

**Found by** model testers, on release 0.5.0 (bugs 8 to 12).

| symptom | cause | fix | test |
|---|---|---|---|
| `--overlap` let a `policy` token start a queued retag, and a `nodes` token a queued policy | Scopes covered only the request's own edits | They also cover each change that it releases, and the request is bound to that queue | `a_request_needs_the_scopes_of_the_queued_changes_that_it_starts` |
| `--merge` accepted an address whose owner had changed | A renumber that rewrites no literal leaves the base's ID and checksum as they were | An added literal is refused if such a renumber changed its nodes | `an_edit_adds_no_address_whose_owner_has_changed_while_the_base_stayed_the_same` |
| A diff hid the flows of a skipped change | It started from a version that no node had | It starts before the skipped versions | `a_version_replaces_what_preceded_the_changes_that_it_skipped` |
| An aborted rule took effect through a later merge | Later changes keep their whole text | The abort is refused if another operator's change keeps one of its edits, and warns of the operator's own | `an_abort_is_refused_while_a_later_change_of_another_operator_keeps_its_edit` |
| A retag skipped a change although a part was held | The queue's review was older than a search | A search that finds flows discards the reviews | `a_retag_that_skips_a_queued_change_waits_for_a_part_that_replaces_its_held_removal` |

**Rejected.** An address version in the base would tell a fresh read from an old one, but the command lines of 0.5.0 and earlier send none.

**Cost.** After a move, a merge of a fresh read cannot add the vacated address until the next rule change. Applying the whole file still can.
Some aborts need the later changes aborted first.

A model reviewer found that an aborted group member survived in a later change which altered the group's grant, because only compiled rules were compared. The texts'
elements are now compared too (`an_abort_is_refused_while_a_later_change_keeps_its_group_member`).
