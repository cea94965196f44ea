# KN30. A restart of the Trino router kills a query that is older than `lease_s`

Status: open

The router's `lease_s` is below a query's age, which the shipped settings rule out. The router restarts while Tollgate is briefly away, and kills the query, whose lease is still held.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** A new router does not know when the old one last renewed. It is the rest of [CL6](bug-CL6-restart-kills-queries.md).

**Right.** A restart loses no query. No fix was tried.

**Expected failure.** `NextRouterTest.aRestartDuringABriefOutageKillsNoQueryThatIsOlderThanItsLease` reproduces it with a fake Trino and a fake Tollgate. It was not run on real processes.
