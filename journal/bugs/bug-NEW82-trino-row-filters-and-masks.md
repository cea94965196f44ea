# NEW82. Trino's row filters and column masks read tables outside their `allowed_sites`

Status: fixed

**Found by.** A tester that was a model, on the real gateway and Trino.

**How it showed.** Trino's rules gave a user a filter and a mask on open tables, each with a subquery of a table that is kept to iad. Her `SELECT *` ran at fra and returned a salary. `CREATE TABLE AS` stored it under an open name.

**Cause.** The router looked behind views and redirected names, but not behind a plain table. Its probes ran as its own user, and these rules are the analyst's.

**Fix.** For each name of a statement that reads or writes rows, the router also runs `SELECT * FROM name LIMIT 0` as the analyst, in the statement's roles. Trino's record lists the tables that the rules read, and the rules' texts show their table functions.
Those count as a view's do. A cluster that does not tell does not get the statement. A post inherits a lease only from one in the same roles. [NEW190](bug-NEW190-trino-rules-that-no-probe-shows.md) has the rules that this does not show.

**What the real Trino taught.**

- A materialized view is read as its owner, but refreshed as the user, with the user's masks. So a refresh probes each table behind it.
- A mask's text is recorded only for a selected column, and `SELECT *` fails for a user who is denied any column. `SHOW COLUMNS` was expected to list only the allowed ones, but lists all for a user who may also write. So the second probe takes the columns that the statement names.
- A probe of a table that succeeds needs a worker, which the old one never did. The record is whole once the query is analyzed, so it is read even if the probe is cancelled after 8 s. A statement for a cluster with no workers is still sent there.

**What was weighed.** Having Trino explain the statement itself would run a stranger's SQL as any user, before anybody has checked credentials. The probe holds only quoted names.

**Test.** `HttpCoordinatorTest.whatATablesRowFilterReadsIsBehindIt`, which now also checks the user and roles, and the four tests after it. Rows of `ResidencyTest`. On real servers, with a password, `TrinoTrial.aFilteredOrMaskedTableRunsWhereItsRulesTablesMayBe`.

**The first case again.** Both reads run at iad, and the copy is refused. So it is through an invoker's view, a filter on a view, a redirected name, a prepared statement, `SHOW STATS` and `EXPLAIN ANALYZE`. Another user's read of the same table still runs at fra.
Roles were tried only against a mock, and no access control but Trino's file.

**Cost.** Only with `allowed_sites` in the catalog:

- The router's user must be able to impersonate analysts, which is an upgrade step. Its password becomes worth as much as all of theirs.
- A user who may insert into a table but not select from it is refused.
- A post with bad credentials causes probes under the name that it gives, and can learn whether that user may select from a table.
- With both clusters, the gateway and Tollgate on three shared cores, the median time to post a statement went from 148 to 203 ms for one table, and from 178 to 346 ms for three. It takes 8 s or more at a cluster with no workers.

**Since replaced.** These probes, their tests and their costs are gone, and the router impersonates nobody. [Each cluster now enforces the rules](../trino-residency.md), and `TrinoResidencyTrial` has this bug's filter, mask and copy.
