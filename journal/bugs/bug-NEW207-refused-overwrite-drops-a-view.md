# NEW207. A refused `saveAsTable` dropped a view

Status: fixed

A tester that was a model found it on real processes. `saveAsTable` in overwrite mode, on the name of a view, was refused, and the view was gone.

**Cause.** `DroppedTable` sets a table aside in a listener, and asked for the view's folder. Spark only logs a listener's fault, and goes on with the drop. Any other failure to set a table aside would have lost its files in the same way.

**Fix.** A view is put back as an external table is. For a managed table, a folder is made and deleted beside it before the drop, and the statement is refused if that fails.

**Test.** `testing/spark/run safety` has the view. `DestinationsTest.aTableThatCannotBeSetAsideIsNotDropped` has the other case.

**Not covered.** A disk that fails between that trial and the move that follows it.
