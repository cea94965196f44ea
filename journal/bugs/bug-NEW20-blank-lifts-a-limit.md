# An empty text lifted a limit

Status: fixed

`"max_usd": ""` and `"max_cores": ""` meant no limit, and two tenants could both be named `""`.

**Found by** a tester that was a model.

**Cause.** `Scalars` took an empty text for null on purpose, and the check of names skips empty ones for the sake of inputs.

**Fix.** An empty text is an error. A YAML key with no value is still a missing one. Two empty names are refused in a new topology, and a stored one still opens.

**What failed.** Jackson's own setting for this has no effect, since `Scalars` replaces its readers.

**Test.** `UserInputTest`. The first case holds.
