# KN36. The router sends a filtered Trino table to a cluster that denies it

Status: fixed

An open table has a row filter or a mask that reads a restricted one. The router may pick a cluster outside the restricted table's sites, which denies the statement. Nothing leaks.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The router does not see filters and masks. See [the design](../trino-residency.md).

**First fix, in part.** `Denials` learns the restricted table from Trino's event, so the next try goes to an allowed cluster. The first was still denied.

**Fix.** The router sends one probe of the statement's tables as the analyst, with the credentials that it has since [KN46](bug-KN46-unstarted-statement-billed.md), so Trino applies her filters and masks.
A statement on a system table or an older version is analyzed whole, by `DESCRIBE OUTPUT`.

**Test.** `RoutingByAllowedSitesTest.aStatementWhoseRowFilterReadsARestrictedTableGoesToAnAllowedClusterAtOnce` and `aDenialThatOnlyTheWholeStatementShowsIsAvoided`. On real servers, the rows of `filtered` and `masked` in
`TrinoResidencyTrial.ordinaryStatementsAreRoutedToAClusterThatRunsThem`. The bug's script passed too, and so did its case with HTTPS and passwords.

**Cost.** The probes show under the analyst's name and use her resource group. If that is full, they delay her statement by 2 to 3 s. What is left is [NEW3261](bug-NEW3261-filter-behind-an-extra-credential.md).

**What else was weighed.** Using only sites that every table allows would end placement. The plugin could have the probe analyzed as another user, by a row filter with that identity, but that is impersonation behind the operator's back, and knows no token's groups.
Analyzing every statement whole would be exact, but would keep each long text several times in Trino's history.
