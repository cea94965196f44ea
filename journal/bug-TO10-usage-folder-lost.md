# A lost usage folder was not rebuilt

Status: fixed

Found by a tester that was a model. With `usage/` deleted under a running replica, `usage` failed for good.

**Cause.** Adding a block was outside the code that starts again, and did not make the folder.

**Fix.** In the [new index](bug-G3-reports-delay-admissions.md), any fault of the table starts it again, in a folder that it makes.

**Test.** `UsageIndexTest`. Its first case has not been run again yet.
