# KN30. A restart of the Trino router kills a query that is older than `lease_s`

Status: fixed

The router's `lease_s` is below a query's age, which the shipped settings rule out. The router restarts while Tollgate is briefly away, and kills the query, whose lease is still held.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** A new router does not know when the old one last renewed. It is the rest of [CL6](bug-CL6-restart-kills-queries.md).

**Fix.** Since [KN8](bug-KN8-trino-query-outlives-short-lease.md), no query runs longer than its first lease, less twice `start_timeout_s`. That is just how long a new router knows the lease to be held without asking.
So it kills none, but in the 3 s before Trino's own limit would.

**Test.** `RunLimitTest`: `aStatementIsAdmittedOnlyIfTrinoWouldEndItWithinItsLease`, which fails without the fix, and `aRestartDuringAnOutageSparesAQueryThatIsNearlyAsOldAsTrinoAllows`.

**A wrong guess.** It was kept open in the belief that a restart with a shorter `lease_s` still kills. It does not: the router reads each lease's length from its ID.
The expected failure listed a query of 700 s at a fake Trino whose limit was 1 s, which no real one does. `NextRouterTest.aRestartDuringABriefOutageKillsNoQueryThatWasAdmitted` replaces it, with a limit that allows the age.
Its first row is the original case, which is now refused before admission. The last two restart with a shorter lease.

**In an upgrade.** A router of 0.4.0 made no such refusal. If its lease was shorter than Trino's limit, replace it while Tollgate answers.
Otherwise the new one must kill those older queries: all that it can see is the same whether the last renewal was a second ago or never came.
