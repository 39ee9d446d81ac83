# A token enrolled any name if its row got its tags by a retag

**Found by** a model tester, on release 0.3.0.

**Symptom.** After an imported row's tag was corrected with `node tag`, a token for the new tag enrolled an unlisted name.

**Cause.** Only an import recorded that rows with those tags exist.

**Fix.** From state version 5, the retag of a reserved node records it too. Earlier retags are not recorded afterwards.

**Test.** `retagged_row_restricts_the_tokens_of_its_new_tags_to_imported_names`.

**Cost.** Such a token now needs `--allow-other-names` for other names.
