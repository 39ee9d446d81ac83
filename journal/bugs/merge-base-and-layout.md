# A merge used the wrong text, or saw conflicts in white space

**Found by** model testers, on the release binary.

**Symptom.** After a renumber, `--merge` wrote retired addresses into the file, or refused an edit without addresses. A file that was saved with
CRLF conflicted with every concurrent edit of a grant that has several lines.

**Cause.** A renumber rewrites the saved text and keeps its ID, and the command line fetched texts by ID. The merge compared entries byte by byte.

**Fix.** The file gets the newest saved text. Its record has the checksum of its base, which selects among the texts of that ID. Entries are compared
without white space and trailing commas.

**Cost.** A merge of two texts with different line endings keeps those of each entry.

**Tests.** `merge_uses_the_addresses_that_a_file_got_after_a_renumber` and `layout_conflicts_with_no_edit`.
