# HO1. A Trino join sent a restricted table's values to a database at a forbidden site

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** With `hive.hr.*` kept to iad, a join of one of its tables with an open PostgreSQL table ran at iad. The database at fra received `WHERE email IN (...)` with all three restricted addresses.

**Cause.** Trino's dynamic filtering is on by default. The rules followed values only into tables that are written.

**Fix.** Every table that a query scans is a place to which values flow, unless the session has dynamic filtering off. That includes another shard of the same table. An access control sees no property's value,
so the plugin takes it from the query's creation event, which Trino delivers after `WITH SESSION` is applied and before analysis (`LocalDispatchQueryFactory`). With no such word, it denies.
The router turns the filtering off for each statement that it sends to a site where a restricted table may be read, unless the client has chosen.

**Test.** `AccessChecksTest.dynamicFiltersTakeNoValueOutsideItsAllowedSites`, `RoutingByAllowedSitesTest.dynamicFilteringIsOffByDefaultWhereARestrictedTableMayBeRead`,
and on real servers `TrinoResidencyTrial.aJoinWithAnOpenTableRunsOnlyWithoutDynamicFilters`.

**Cost.** Joins of open tables at those sites lose dynamic filtering too, until the analyst turns it on. The slowdown was not measured. The operator's access control must allow the property.
The rules' format is now 2, so that an old plugin gets no statement: each coordinator needs the new files and a restart.

**What else was weighed.** Denying every such join would refuse what the product is for. Turning the filtering off only where a statement names a restricted table would have views, filters and masks denied.

**Lead.** The Thrift connector's index joins also send keys, and no session property turns them off. That was not run. The manual lists it among its assumptions.
