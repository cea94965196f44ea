# NEW2102. A deposed leader answered 400 to the retry of an admitted query

Status: fixed

Found by a tester that was a model, on real processes. The successor had added a site, and admitted a query that named it. For about a second, the old leader called that site unknown.

**Cause.** A leader refused input by its own state, without showing that it still leads. It did so for changes of the topology too.

**Fix.** Such a refusal waits for a record to commit, as a read does.

**Test.** `LeaderTest.aLeaderThatMayHaveBeenDeposedCallsNoSiteUnknown`.

**Cost.** One commit for each such refusal.
