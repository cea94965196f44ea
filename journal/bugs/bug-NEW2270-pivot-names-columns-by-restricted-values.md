# NEW2270. An empty pivot gave an open table restricted values as its columns' names

Status: fixed

A tester that was a model found it on real processes. It is the rest of NEW2043, where we had wrongly taken a pivot to keep its table's rules.

**Cause.** `pivot` collects its column's values. After `limit(0)`, the optimizer drops the scan, and its rules with it.

**Fix.** Collecting them is refused, unless the folder has `aggregatesMayLeave`, under which group keys leave anyway.

**Cost.** A pivot of restricted rows must list its values.

**Test.** `ResidencyTest.sparkDoesNotTurnRestrictedRowsIntoConstants`.
