# NEW2272. A Delta log's restricted values left by a symbolic link, or by `ADD FILE`

Status: fixed

A tester that was a model saw it once, on real processes.

**Cause.** A log was known only by its path's text, and only to scans.

**Fix.** It is also known by its real path, and a copy has its rules.

**Test.** `DeltaResidencyTest.suchALogIsNotReadThroughALinkOrSentToExecutors`.
