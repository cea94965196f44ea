# IB8. A restricted Delta table cannot be read at its own site

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** It breaks "a table allowed only at fra: `SELECT *` runs at fra. Count or sum it: runs at fra" (spark.md, Residency, P26). The manual refuses only Delta's writes.

- **Steps:** from a driver at fra, `SELECT *` or `count(*)` of a Delta table in a folder that is allowed only at fra.
- **Got:** "Tollgate cannot follow them into an RDD or another library's write. Collect them, cache them, ...". The statement was a collect.
- **Repeats:** 5 of 5 reads, of three tables (by hand, and by `restricted_delta_refused.py`). A Parquet table in that folder passes.
- **Cause:** the refusal is `PlacedExec.checkForAnyCaller`'s. Delta keeps its log's state as an RDD, and the log lies in the restricted folder (inferred, not traced). No test reads such a table.
- **Cure:** let Delta's own snapshot make that RDD, at the driver's site, if the rows may be there. Or say in the manual that restricted Delta tables cannot be read.
