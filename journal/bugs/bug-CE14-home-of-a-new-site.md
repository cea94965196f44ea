# /v1/home gave a suffix that no cell decides

Status: fixed

Found by a tester that was a model. For a site that was added while a cell was down, it gave `@na2`, under which every query got 503.

**Cause.** Such IDs are decided only once every cell has heard of the site, and the node did not know whether they had.

**Fix.** Leaders say so in their answers. Until then the suffix names the cell: `@na2:0`.

**Test.** `TopologyTest.theHomeOfASiteThatNotEveryCellKnowsNamesItsCell`. Its case was run again on real processes, and holds.
