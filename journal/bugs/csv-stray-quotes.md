# Two stray quotes dropped rows of an import

**Found by** a model tester, on release 0.3.0.

**Symptom.** `"Dock 4` in one note and `19" rack` in a later one joined the rows between them, and the import succeeded without those.

**Cause.** The `csv` crate accepts any quoting, and the check counted only whether a row's quotes were even.

**Fix.** A quoted cell that contains a separator or a line break must end with its closing quote, in the header too. Two stray quotes
can also form valid CSV, so a row is refused if its first and last line each have a valid name when read as rows.
A first version compared their numbers of separators with the header's. A model tester showed that it missed short rows and quoted
separators, and refused a two-line postal address.

**Test.** `stray_quotes_drop_no_row_or_cell`.

**Cost.** A real multi-line cell of that shape is refused, with its line.
