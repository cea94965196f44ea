# A lost usage folder was not rebuilt

Status: fixed

Found by a tester that was a model. With `usage/` deleted under a running replica, `usage` failed for good.

**Cause.** Adding a block was outside the code that starts again, and did not make the folder.

**Fix.** In the [new index](bug-G3-reports-delay-admissions.md), the open table goes on answering, and its first fault starts it again, in a folder that it makes.

**Test.** `UsageIndexTest`. Its case was run again on real processes, and holds.
