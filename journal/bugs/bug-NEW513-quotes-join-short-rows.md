# NEW513: `import` joined two short rows that each had a lone quote

Status: fixed

Found by a tester that was a model. In a CSV whose rows leave out their last, empty cell, a lone quote in each of two rows made them one query, with the second row's tenant.

**Cause.** The check for joined rows wanted each line to be as wide as the header.

**Fix.** A line counts as a whole row if it is wide enough to have the required columns. The first fix compared it with the joined row, and missed a short row before a longer one. `DialectsTest` has both cases.
