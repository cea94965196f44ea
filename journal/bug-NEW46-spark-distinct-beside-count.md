# NEW46. A count lets a list of distinct values leave its site

Status: open

Found by a tester that was a model, on real processes.

`SELECT count(*), collect_list(DISTINCT name)` brought the names of a folder with `aggregatesMayLeave` to a driver elsewhere. Without the count it is refused.

**Cause.** Spark first counts by `name`, and group keys may leave. So it gives away no more than `GROUP BY name` does, but the manual says that it is refused.

**Set aside.** Judging a step by its logical aggregate. With two distinct columns, Spark has rewritten that too.

**Expected failure.** `CutterTest.aCountDoesNotLetAListOfDistinctValuesLeave`.
