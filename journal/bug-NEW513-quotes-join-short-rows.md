# NEW513: `import` joined two short rows that each had a lone quote

Status: fixed

Found by a tester that was a model. In a CSV whose rows leave out their last, empty cell, a lone quote in each of two rows made them one query, with the second row's tenant.

**Cause.** The check for joined rows wanted each line to be as wide as the header.

**Fix.** A line counts as a whole row if it is as wide as the row that was read. `DialectsTest` has the case.

**Limit.** If the first row is shorter than the second, its line does not look like a whole row, and the file reads as RFC 4180 says: as one row with a line break in a cell. `--quotes text` reads it rightly.
