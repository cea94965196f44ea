# NEW223. A subquery's value failed a query from a branch that no row took

Status: fixed

Found by a tester that was a model, on real processes. `CASE WHEN id < 0 THEN o RLIKE (SELECT max('(') FROM t) ...` failed, where plain Spark answers. So did a bad `date_format` pattern.

**Cause.** The extension put the value into the plan as a `Literal`. Spark compiles a constant pattern when it generates code, before any row is read.

**Fix.** `SubqueryValue` stands for the subquery. Like that, it is nullable and not foldable. Only a scan of files still gets a `Literal`, by which it skips folders and parts of files.

**Test.** `CutterTest.aSubquerysBadPatternFailsOnlyARowThatReachesIt`. The test after it holds the pruning, and that plans with different values stay different.

The test first passed without the fix: with whole-stage code off, as in our tests, Spark falls back on its interpreter.

**Rerun.** The tester's case gives plain Spark's count. So do `date_format`, a bad pattern in a partition filter, and nine more statements with NULL, NaN, arrays and structs as values, in filters, sorts, aggregates and a window.
One with a subquery in a join's key fails in plain Spark and here alike, with "has not finished".

**Cost.** The sizes learned for a statement with a subquery outside its scans are learned anew, since its shape has changed.
