# NEW125: time travel ran a mask that the Trino router did not see

Status: fixed

**Found by** a tester that was a model, against NEW82's fix, on real Trino and Iceberg. A mask read a table that is kept to iad. Once its column was dropped or renamed,
`SELECT * FROM t FOR VERSION AS OF old` ran at fra and returned a salary, and `CREATE TABLE AS` stored it.

**Cause.** The router's probe selected from today's table, but Trino picks masks by the columns of the version that is read.

**Fix.** `Versions` finds each `FOR ... AS OF` clause, and the router probes that version too. Refusing all time travel was rejected as too broad.

**Cost.** With `allowed_sites`, the version must be a literal, and the analyst must be able to select all its columns. A version that Trino refuses gets the router's refusal, which names the probe.

**Tests.** Two in `HttpCoordinatorTest`, whose ten cases failed before the fix. The tester's script holds on real servers, as do `EXECUTE IMMEDIATE`, a tag and a join.
`FOR TIMESTAMP AS OF` was run there only with a date in the future, and was refused.

**Since replaced.** [Each cluster now enforces the rules](../trino-residency.md), so the router no longer has this check.
