# NEW2105. Removing a site's dead first host stops its sound agent

Status: open

Found by a tester that was a model, on real processes. In two runs, 25 and 40 queries were rejected for good while the steps were taken.

**Cause.** `Seating` numbers a site's agents anew, so `configure` stops the second one to start it as the first.

No fix was tried, and it has no expected failure yet.
