# Rows above a CSV header were dropped

**Found by** a model tester. Release 0.3.0 has it.

**Symptom.** A sheet that was sorted with its header imported only the rows below that header, with status 0. A retag left the others
their old tags, and an address map gave them other addresses. Of two concatenated files, the one with fewer columns was dropped.

**Cause.** Everything above the best header counted as a title, unread. A later header that differed only in case became a node.

**Fix.** A row above the header is refused if it reads as a valid row with more than a name. A second header is skipped if it equals the
first, and refused otherwise.

**Test.** `no_row_is_dropped_above_a_header_or_misread_below_another`.

**Cost.** A title that is a valid row, such as `Exported,2027-01-09` above `name,tags`, is refused with its line number. A row that is only a
name, is invalid, or repeats a name from below still counts as a title.
