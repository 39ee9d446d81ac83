# Rows above a CSV header were dropped

**Found by** a model tester. Release 0.3.0 has it.

**Symptom.** A sheet that was sorted with its header imported only the rows below that header, with status 0. A retag left the others
their old tags, and an address map gave them other addresses. Of two concatenated files, the one with fewer columns was dropped.

**Cause.** Everything above the best header counted as a title, unread. A later header that differed only in case became a node.

**Fix.** A row above the header is refused if it reads as a valid row with more than a name. A second header is skipped if it equals the
first, and refused otherwise.

**Test.** `no_row_is_dropped_above_a_header_or_misread_below_another`.

**Cost.** A title that is a valid row, such as `Exported,2027-01-09` above `name,tags`, is refused with its line number. A row that is invalid,
or repeats a name from below, still counts as a title.

## Names alone, and trailing delimiters

A model tester found that a row with only a name was still dropped, and that a repeated header with trailing commas was refused.

**Fix.** Headers compare without their trailing empty cells. A valid name above the header is refused. Refusing every one would also
refuse the titles `Inventory` and `2027-01-09`, so one that has no letter, or is the only capitalized one, is skipped with a warning.

**Tests.** `a_name_alone_above_the_header_is_refused`, `a_title_that_is_a_valid_name_is_skipped_with_a_warning` and
`a_repeated_header_may_differ_in_trailing_delimiters`.
