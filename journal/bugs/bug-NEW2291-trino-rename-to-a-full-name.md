# NEW2291. The Trino router refuses a rename to a full name

Status: fixed

`ALTER TABLE hive.open.t RENAME TO hive.open.u` got HTTP 400: the catalog "does not say where hive.hive.open is kept".

**Found by** a tester that was a model, on real servers.

**Cause.** The gateway misreads a new name of three parts. The router added the right name, but kept the wrong one.

**Fix.** For the rename of a table or view, the router takes both names from the statement's words alone.

**Test.** `RoutingByAllowedSitesTest.aStatementGoesWhereAllThatItNamesIsAllowed`, in the rows that list `hive.hive.us`.
