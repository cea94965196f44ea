# NEW2271. A `GROUP BY` of a `collect_list` took a whole table out under `aggregatesMayLeave`

Status: fixed

A tester that was a model saw it once, on real processes.

**Cause.** Only an aggregate's calls were checked for gathered values, and not its keys.

**Fix.** A key that is a list or text, above an aggregate that gathers values, makes no summary.

**Test.** A row in `CutterTest`.
