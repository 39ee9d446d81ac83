# Rollbacks, renames, repeats and reports read only one part

**Found by** model testers, on release 0.5.0 (bugs 4, 5, 16, 17, 18, 19 and 108).

**Cause.** Tags, names and address plans are in the history of `main`, and rules and tests are in every part. Each of these read only the selected store.

| symptom | fix | test |
|---|---|---|
| A part's rollback gave a rule to the next owner of a name | It reads the renames from `main`, and is refused if that history is too short | `the_rollback_of_a_part_gives_no_rule_to_the_next_owner_of_a_name` |
| A repeated quarantine said `complete` while another part held the first | A retag belongs to the parts of each open retag of its nodes (`Behavior::RepeatedRetags`) | `a_repeated_retag_is_open_while_another_part_holds_the_first` |
| A rename ignored a part's tests | It parses each saved version of each part, and is bound to that state | `a_rename_is_refused_if_a_queued_test_of_a_part_names_the_node` |
| `explain` ignored a part's `hosts` | It resolves them last, and notes each other meaning | `an_explanation_resolves_or_names_the_host_of_a_part` |
| `overview` called the policy queued | It reads the change's state instead of comparing rule counts | `overlap_and_abort_respect_the_queued_changes_of_other_operators` |
| A renumber's dry run omitted the parts | It joins the diffs of all parts | `the_dry_run_of_a_renumber_has_the_rewritten_literals_of_a_part` |
| A part's diff invented flows across a forgotten renumber | It is marked as incomplete | `the_diff_of_a_part_invents_no_flow_across_a_renumber_that_main_has_forgotten` |
| A version showed a moved rule as closed, and a retag lacked the flows of the parts | Both sides have the other parts as they were when the version started, with all literals translated to the current addresses | `the_flows_of_a_version_are_those_of_the_union_at_its_time` |

**Failed idea.** Answering a repeated retag with the ID of the open one fails when the repeat has to be saved, for example behind a queue.

**Cost.** A rename parses every part. A second retag of a node stays open while the first is held.
