# NEW47. An alias hid a Trino write's target

Status: fixed

Found by a tester that was a model, on real processes.

**How it showed.** `INSERT INTO open WITH set AS (...) SELECT salary update FROM set` wrote restricted rows to an open table.

**Cause.** `update NAME set` anywhere in the text was taken for an update, and the last target found was the one checked.

**Fix.** The first target ends the search.

**Test.** A row of `ResidencyTest`. It was not run without the fix, the case has not been run again on real Trino, and no new tester has tried it.
