# NEW205. A Delta write was committed and then reported as refused

Status: fixed

A tester that was a model found it on real processes. Another query took the driver's site just after Delta's commit. The caller was told to try later, and the retry stored 200 rows for 100, or applied an `UPDATE` twice.

**Cause.** Each of Delta's own queries is a statement, whose first stage can be refused. Some come after the commit, to read the log.

**Fix.** `DeltaCommits` watches each command that could commit. Once it has, its queries wait for room, as a later stage does. If Tollgate fails one all the same, as in an outage, the error says that the table may have changed.
Delta is not on every class path, so a commit is told by the session's setting of the last version, or by Delta's `writeCommitFile` being on the stack.

**Wrong guess.** That the setting would do. Delta derives a checksum, with a query, before it sets it.

**Set aside,** by argument. If every query after a command's first waited, a write could wait without end before it had changed anything, and a command whose first query follows its commit would still be refused.

**Test.** `DeltaCommitsTest`, and with Delta itself `testing/spark/run delta`.

**Rerun.** The tester's script: all seven statements succeed, each once. With the setting alone, three were still refused after their commits, and so was the one in the `delta` test.

**Cost.** After its commit, a statement waits for room for as long as it takes. If another thread of its session commits meanwhile, it may wait where it would have been refused.
