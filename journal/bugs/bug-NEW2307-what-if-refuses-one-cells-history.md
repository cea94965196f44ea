# NEW2307. `what-if` refused the history of one cell over several regions

Status: fixed

Found by a tester that was a model, on real processes. It said that a resize named an ID with another home.

**Cause.** A replay founds a cell for each region, so two IDs of one line could fall to different cells.

**Fix.** `history` then gives all of the line's IDs the first one's home.

**Test.** `HistoryImportTest.aLineFromOneCellHasOneHomeAmongSeveral`.
