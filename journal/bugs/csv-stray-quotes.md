# Two stray quotes dropped rows of an import

**Found by** a model tester, on release 0.3.0.

**Symptom.** `"Dock 4` in one note and `19" rack` in a later one joined the rows between them, and the import succeeded without those.

**Cause.** The `csv` crate accepts any quoting, and the check counted only whether a row's quotes were even.

**Fix.** A quoted cell that contains a separator or a line break must end with its closing quote, in the header too. Two stray quotes
can also form valid CSV, so a row is refused if any line besides that of its name reads as a row: it has a separator, and a valid
name or all cells. Where a space follows each separator inside the cell and none outside, the line needs both.

**Failed attempts.** Model testers broke two versions that read only the first and last line. Counting their separators missed short
rows and quoted separators, and refused a two-line postal address. Requiring a valid name in both missed a padded or misspelled last
row, and refused a wrapped heading.

A fourth version allowed a line break in a cell only as a bare LF between rows that end with CRLF. It dropped no row of a file with one
kind of line ending, but refused every valid note of two lines in such a file, which 0.3.0 imports. It was reverted: ordinary files
failed, to catch a row that is only a name and ends with a quote.

**A row that is only a name.** `a,x,"spare` followed by the line `b"` is, byte for byte, a valid note of two lines, so it is ambiguous and gets a message.
It is refused if the line is a valid name with the capitalization of the row's own. Any other valid name, and one in the header, gets a warning, as a title does.
A bare LF between rows that end with CRLF starts no row, so Excel's cells need neither.

**Tests.** `stray_quotes_drop_no_row_or_cell`, `stray_quotes_drop_no_row_without_a_delimiter` and `wrapped_headings_and_postal_addresses_are_accepted`.

**Cost.** A real multi-line cell of that shape, such as one with the line `80,443`, is refused with its line number. A joined row that
is padded, and also short or misspelled, still reads as text, like `Hamburg, Germany`.
