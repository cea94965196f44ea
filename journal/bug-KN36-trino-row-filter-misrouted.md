# KN36. The router sends a filtered Trino table to a cluster that denies it

Status: open

An open table has a row filter or a mask that reads a restricted one. The router may pick a cluster outside the restricted table's sites, which denies the statement. Nothing leaks.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The router does not see filters and masks. See [the design](trino-residency.md).

**Fix, in part.** `Denials` learns the restricted table from Trino's event, so the same user's next statement on those tables goes to an allowed cluster. A filter that applies to the router's own user too is already seen by its probe.

**Test.** `RoutingByAllowedSitesTest.aStatementWhoseRowFilterWasDeniedGoesToAnAllowedClusterNextTime`.

**Why the rest stays.** The first try is still denied. A filter can depend on the analyst's own credentials, which the router lacks, and using only sites that every table allows would end placement.

**Expected failure.** `testing/bugs/run --scripts KN36`.
