# KN30. A restart of the Trino router kills a query that is older than `lease_s`

Status: open

The router's `lease_s` is below a query's age, which the shipped settings rule out. The router restarts while Tollgate is briefly away, and kills the query, whose lease is still held.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** A new router does not know when the old one last renewed. It is the rest of [CL6](bug-CL6-restart-kills-queries.md).

**Fix.** Since [KN8](bug-KN8-trino-query-outlives-short-lease.md), no query runs longer than its first lease, less twice `start_timeout_s`. That is just how long a new router knows the lease to be held without asking.
So it kills none, but in the 3 s before Trino's own limit would.

**Test.** `RunLimitTest`: `aStatementIsAdmittedOnlyIfTrinoWouldEndItWithinItsLease`, which fails without the fix, and `aRestartDuringAnOutageSparesAQueryThatIsNearlyAsOldAsTrinoAllows`.

**Still open.** A router that meets a query older than its own `lease_s` still kills it, as after a restart with a shorter one. `NextRouterTest` is the expected failure.
