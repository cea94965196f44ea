# A refused Spark statement deleted another's append, and its own retry did not run

Status: fixed

A tester that was a model found it on 00a83f6. A refused INSERT removed the finished tasks' files of another application's append, which then succeeded with
half its rows. A refused write left an empty folder, so its retry did nothing or failed. A DataFrame whose subquery had been refused failed for good.

**Cause.** The admission was asked for below Spark's command, which by then had set up its job, and on the refusal deleted the table's `_temporary`. Spark keeps
a subquery's failed future.

**Fix.** The command [starts only after its last admission](bug-K1-refused-overwrite-empties-its-table.md). The extension runs subqueries itself, anew for each
execution.

**Test.** `Leases.refusalsDoNotStick` in `testing/spark/run leases`, and `Refusals.refusedWrites` in `testing/spark/run safety`.

**Rerun.** The tester's script holds, in all three cases.

Two appends that both run in one folder still share `_temporary`, as in plain Spark.
