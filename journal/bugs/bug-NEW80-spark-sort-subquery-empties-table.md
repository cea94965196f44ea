# NEW80. A refused overwrite left its table empty, if its order had a subquery

Status: fixed

Found by a tester that was a model, on real processes.

`INSERT OVERWRITE t SELECT ... SORT BY abs(id - (SELECT max(id) FROM src))` was refused for residency or budget, and `t` lost all its rows. If `src` was allowed only at the driver's site, it ran, and the open table's order showed the restricted value.

**Cause.** `FileWrite` joins a query's partitions and sorts them again inside Spark's command. The sort took its subquery along, which was then admitted after the command had deleted the old files, and its residency was never checked against the table's. The order of a merge join with a subquery in its key went the same way.

**Fix.** A plan whose order has a subquery keeps its partitions, so no sort is added, and the subquery runs with the rest of the query. Such a write makes a file for each partition, which may be more than before.

**Test.** `FileWriteTest.aSubqueryInTheRowsOrderRunsBeforeTheWrite`, whose two cases failed without the fix.

**Rerun.** The tester's script holds: all three overwrites are refused, and `t` keeps its 100 rows. With an allowed subquery, the write runs in the right order.
