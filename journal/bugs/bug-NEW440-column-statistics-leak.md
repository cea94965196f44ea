# NEW440. ANALYZE put a restricted column's values in the catalog

Status: fixed

A developer that was a model found it by reading, while fixing [W9](bug-W9-iceberg-manifests-leak.md).

`ANALYZE TABLE ... FOR COLUMNS` from a driver at an allowed site stores each column's least and greatest value. A driver at any site that shares the catalog shows them with `DESCRIBE EXTENDED`.

**Fix.** It is refused for a table with a restricted folder, unless that has `aggregatesMayLeave`. Statistics that are already in a catalog stay there.

**Test.** `DestinationsTest.aRestrictedColumnsRangeStaysOutOfTheCatalog`.
