# NEW82. Trino's row filters and column masks read tables outside their `allowed_sites`

Status: open

**Found by.** A tester that was a model, on the real gateway and Trino.

**How it showed.** Trino's rules gave a user a filter and a mask on open tables, each with a subquery of a table that is kept to iad. Her `SELECT *` ran at fra and returned a salary. `CREATE TABLE AS` stored it under an open name.

**Cause.** The router looks behind views and redirected names, but not behind a plain table. Its probes run as its own user, and these rules are the analyst's.

**Why it is open.** No fix was tried: it was found too late to test one. A probe would have to run as the analyst, before Trino has checked her credentials, so the router would need the right to act for every user. Nothing that the router sees today tells it which statements to refuse.

**Until then.** Give a filtered or masked table `allowed_sites` within those of what its rules read, as [the manual](../docs/trino.md#allowed-sites) says.

**Test.** `HttpCoordinatorTest.whatATablesRowFilterReadsIsBehindIt`, an expected failure. It shows only that the router does not look. A fix must also look as the right user.
