# NEW2043. A transpose or a script turned restricted rows into constants

Status: fixed

A tester that was a model found it on real processes. Both wrote a restricted table's salaries to an open table.

**Cause.** Spark collects the rows itself and puts them in a later plan, where constants have no residency.

**Fix.** Collecting restricted rows is refused when `transpose` or a script's `FOR` or `CASE` asks. `pivot` is [NEW2270](bug-NEW2270-pivot-names-columns-by-restricted-values.md).

**Test.** `ResidencyTest.sparkDoesNotTurnRestrictedRowsIntoConstants`.
