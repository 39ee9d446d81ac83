# An inventory row without `tags` cleared the node's tags

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** `POST /v1/policy` with a row of only `name` and `user` removed every tag.

**Cause.** The field defaulted to an empty list, although an omitted `user` is kept.

**Fix.** An omitted `tags` is kept too, in a retag and in an import.

**Test.** `an_inventory_row_without_tags_keeps_the_current_ones`.

**Cost.** A caller that clears tags must send `[]`.
