# Two stray quotes dropped rows of an import

**Found by** a model tester, on release 0.3.0.

**Symptom.** `"Dock 4` in one note and `19" rack` in a later one joined the rows between them, and the import succeeded without those.

**Cause.** The `csv` crate accepts any quoting, and the check counted only whether a row's quotes were even.

**Fix.** A quoted cell that contains a separator or a line break must end with its closing quote, in the header too. Two stray quotes
can also form valid CSV, which no content distinguishes from a note of several lines. So a cell may contain a line break only if that
cannot end a row: a bare LF in a row between two CRLFs.

**Failed attempts.** Three versions guessed whether a line reads as a row, and model testers broke two. Counting separators missed short
rows and quoted separators, and refused a two-line postal address. Requiring a valid name missed a padded or misspelled last
row, and refused a wrapped heading. Testing every line for either still dropped a row that was only a name, and refused the line `80,443`.

**Tests.** `stray_quotes_drop_no_row_or_cell`, `stray_quotes_drop_no_row_without_a_delimiter` and
`wrapped_headings_and_postal_addresses_are_accepted`.

**Cost.** A real multi-line cell is refused, with its line number, if the file uses the same line break in cells and after rows. In a
file that mixes both endings, two stray quotes still join rows if each ends with LF except the last, and the row before them with CRLF.
