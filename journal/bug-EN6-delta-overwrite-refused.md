# EN6. A dynamic partition overwrite of a Delta table is refused if it reads another site

Status: open

With `partitionOverwriteMode=dynamic`, a Delta table at fra is overwritten from a table at sin. It is refused for changing the folder at sin, which it only reads. `SHALLOW CLONE` of a Parquet table at sin gets the same.

**Found by** a tester that was a model, on real processes.

**Cause.** `FileChanges` takes the command for upkeep, and every table in it for a target, its query's too.

**Right.** It runs. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts EN6` shows it.
