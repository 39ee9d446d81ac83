# `offline_deadline_by_tag=none` was refused

A model tester found that `settings set` refused the value that `settings get` prints for an empty table. The merge patch deleted
the field, which is required. A deleted table now counts as empty. The command refuses `=none` followed by an entry of the same
table, where it used to ignore the `none`.

Test: `none_clears_every_offline_deadline_by_tag`. The fix has no cost.
